# The roofs of cars were a floor of a recording

**Found by** an independent test of the inputs. A walk past cars of 1.4 m gave a second floor, which held the entrance.

**Cause.** A camera visited every surface that it was higher than, wherever it was.

**Fix.** A surface under 2.1 m above another counts a camera only if the lower one is not nearer in plan. A drone that flies over the cars still makes them a floor.

**Test:** `test_low_platform_is_a_floor_only_under_the_camera` in `tests/world/recording/test_site_geometry.py`.
