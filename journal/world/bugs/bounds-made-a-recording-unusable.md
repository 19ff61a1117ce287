# With bounds, an exact map of a recording was not usable

**Found by** an independent test of the inputs. Its precision was 0.844.

**Cause.** The true points are cut at the bounds, but the grid extends to whole tiles.

**Fix.** Where the bounds cut the recording only at their maximum, their minimum is lowered into empty space until the tiles end at the cut. The scorer and the true points are unchanged.

**Still open.** Bounds that cut both ends of an axis, and are no multiple of the tile size, have no empty side. They get a warning, and an exact map can fail.

**What failed.** Extending the true points by one tile made the score more lenient, as a second test showed: correct surface outside the bounds diluted errors inside. A map that was 13% false there rose from a precision of 0.676 to 0.901, and passed. Two options were rejected untried: not counting that surface also changes the scoring, and dropping the readings outside the bounds would leave free cells around obstacles that are no longer mapped.

**Tests:** `test_exact_map_within_bounds_is_usable` and `test_surface_outside_the_bounds_excuses_no_false_surface` in `tests/world/recording/test_site_geometry.py`.
