# Valid mesh features gave wrong geometry

**Found by** independent tests of the connectors and the inputs, and the project's records. Two rooms side by side were 10 m long instead of 20 m with `<lookat>` or an accessor's `stride`. Morph weights and KTX2 textures were dropped silently, and concave quadrilaterals were filled.

**Cause.** pycollada puts the eye in the matrix's last row, and ignores accessors. trimesh ignores deformation. Both split a quadrilateral at its first corner.

**Fix.** `<lookat>` and the positions' accessor are computed here. Skins and non-zero weights are refused, and KTX2 gets a note. OBJ and DAE quadrilaterals are split along the inner diagonal where they are parsed. A PLY's polygons become fans, and pairs are corrected only in a file that has polygons.

**Options.** Correcting every pair of triangles had changed six true pairs in the garage, so the format's own polygon sizes decide. Refusing in the reader would have blocked scoring earlier runs, which read only colours from the file; that caller is exempt.

**Cost.** The five samples keep their vertices. **Left:** non-planar polygons of five or more corners.

**Tests:** `tests/world/mesh_import/test_features.py`.
