# With bounds, an exact map of a recording was not usable

**Found by** an independent test of the inputs. Its precision was 0.844.

**Cause.** The true points were cut at the bounds, but the grid extends to whole tiles.

**Fix.** The true points extend one tile further. The precision is 1.0.

**Test:** `test_true_points_cover_the_whole_grid` in `tests/world/recording/test_site_geometry.py`.
