# A reset of the estimator moved the drone

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** On the mock autopilot, a hovering drone climbed 1.9 m within a second of a height reset of 2 m.

**Cause.** The adapter accepted any step of the position, and pulled toward the old waypoint. Neither PX4 in Offboard nor ArduCopter in Guided moves a companion's setpoints. The mock had no resets.

**Fix.** A step that the velocity at neither end explains, or a new `ODOMETRY.reset_counter`, is a reset. In flight the drone hovers, and ignores waypoints for 1 s, since they may stem from older frames. A take-off's target moves by the step.

**Rejected.** Only the counter: ArduCopter does not send it. Only the step: after a gap of 0.6 s in the poses, flight could explain 2 m.

**Cost.** PX4 sends `ODOMETRY` at 5 Hz. A step under 0.2 m on ArduCopter is still flown, which is within the planner's margin.

**Test.** `tests/adapters/test_peer_rules.py`.
