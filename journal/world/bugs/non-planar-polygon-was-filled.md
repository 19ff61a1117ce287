# A non-planar concave polygon was filled

**Found by** a check of the readers against their formats. A wall warped by 0.1 m lost its doorway.

**Cause.** The libraries split polygons into fans, and a fan was recognized afterwards by its planarity.

**Fix.** The OBJ, PLY and DAE readers pass each polygon's corner count, and a concave one is ear-clipped as seen along its mean normal. A wider planarity tolerance was not tried, since it would merge neighbouring faces that share a corner.

**Cost.** One more scan of an OBJ file's text; not timed.

**Tests:** `test_warped_wall_covers_only_its_outline` and its neighbours in `tests/world/mesh_import/test_features.py`.
