# A phone's y-up bag without turns was read on its side

Found by an independent test of the input changes, before their release. A straight walk with 5 degrees of yaw
had the end wall as its floor, without a warning.

**Cause.** The phone's z axis points backward, along the world's horizontal z, so it passed for a level body
and the declared z overruled the image rows.

**Fix.** If the rows suggest y, the bag is refused with `building.up_axis`, unless it turns about z or travels
mainly along y. Using y with a warning was considered and dropped: a downward camera in a shaft has the same
poses. The cost is that both need the key.

**Test.** `test_y_up_bag_without_a_turn_needs_the_up_axis` in `tests/world/test_input_regressions.py`.

**Superseded:** [axes and levelling are declared now](../decisions/declared-recording-axes.md). The tests are in `tests/world/recording/test_up_axis.py`.
