# A repeated static frame discarded the only robot's tf

Found by an independent test of the input changes, before their release. A robot published on `/drone/tf`, and
its camera driver repeated one frame on `/tf_static`. The map moved by (4, 3, 1.2) m without a warning.

**Cause.** Any shared child frame marked a namespace as another robot's, so the mount and `map` to `odom` were
lost.

**Fix.** A single namespace that shares only static frames with the global tf is kept. Keeping every such
namespace was considered and dropped: a robot with only an odometry topic would get its neighbour's poses.
That case is refused with `building.pose_topic`.

**Test.** `test_repeated_static_frame_does_not_exclude_the_only_robot`,
`test_global_odometry_beside_namespaced_tf_needs_the_pose_topic` in `tests/world/recording/test_bag_frames.py`.
