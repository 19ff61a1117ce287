# A recording's real slope was levelled

**Found by** an independent test of the input fixes. A room that leans by 10 degrees, a parking deck of 6% with cars, and a tunnel of 8 degrees with arches were mapped as level, with a warning.

**Cause.** Any faces square to the floor passed for walls in a tilted world. The camera's own vertical was ignored.

**Fix.** A world is levelled only if the camera's vertical is less than half as far from the floor's normal as from the up axis. In the opposite case the slope is real, and between them it gets a warning. Of 24 seeded leaning rooms, 23 were levelled, and now none.

**Cost.** Of 24 tilted worlds, 18 are levelled instead of 24. The other six are straight walks, and get the warning.

**Still open.** A ground robot leans with the room, so its recording equals a tilted world, and is levelled with the warning.

**Tests:** `test_slope_under_a_level_camera_is_not_levelled` and the expected failure `test_leaning_room_around_a_ground_robot_is_not_levelled` in `tests/world/recording/test_site_geometry.py`.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
