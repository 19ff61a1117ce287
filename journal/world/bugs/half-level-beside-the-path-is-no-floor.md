# A half level beside a recording's path is no floor

**Found by** an independent test of the input fixes. A deck 1.4 m above the floor, which the camera saw but never crossed, had a ROS map with 8 m² free, and now has none. It is not shown as free.

**Cause.** Since [the roofs of cars](car-roofs-were-a-floor.md) were a floor, a low platform counts only under the camera.

**Open.** No fix was tried: by height and area, the deck equals a row of cars. `floor_levels_m` names it.

**Test:** the expected failure `test_half_level_beside_the_path_is_a_floor` in `tests/world/recording/test_site_geometry.py`.

**Tried for an uncrossed half level.** A platform was to count as a floor if its points cover a disc of 5.2 m without a gap of 0.5 m, which parked cars do not. It found none of 16 seeded half levels: at such flat angles the sampled points are farther apart than cars are, and 8 of the platforms never reached the test. It was not kept.
