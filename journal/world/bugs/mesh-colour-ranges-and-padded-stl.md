# OBJ colours saturated, dark glTF colours were coarse, and a padded STL was refused

**Found by** a check of the readers against their formats.

| Symptom | Cause | Fix |
|---|---|---|
| The OBJ colour 255 128 0 became yellow | trimesh clips to 1 | A file with a value over 2 is divided by 255 |
| The glTF colour (5, 7, 17) became (0, 13, 13) | trimesh rounds the linear factor to 8 bits | The exact factor travels in the material's name |
| A binary STL with a final newline had "no triangles" | Only the exact length identified the format | Padding, or less than one face of other bytes, is cut |

Longer trailing data is still refused, since it may be faces that the header omits. A DAE material without its texture, once white, was grey already.

**Cost.** One more scan of an OBJ file's text; not timed.

**Tests:** the last four of `tests/world/mesh_import/test_features.py`.
