# A setpoint topic replaced the tracked poses of a hovering drone

Found by an independent test of the input changes, before their release. With tf from `vicon` to `base_link`
and a flight within 0.8 m, a room of 8.3 m became 9.3 m long.

**Cause.** A transform with under 1 m of travel and a parent not named like a world frame counted as a joint.

**Fix.** Motion at or above `base_link` is a tracker's, and in a chain without a base frame, so is motion off
a straight line. More world frame names were considered and dropped, since no list is complete.

**Test.** `test_short_tracked_flight_ignores_the_setpoint_topic` in `tests/world/recording/test_bag_frames.py`.
