# After a late start, every scout waited 15 s for a map that did not exist

**Found by** `test_example_driver_joins_field_demo` on a busy machine, whose host started 13 s after the launch.

**Cause.** A boot after 5 s counts as a restart, and [a restarted scout](restart-forgets-lost-pose.md) gives the map 15 s to contradict its pose.

**Fix.** An exploring scout that boots within 2 m of the entrance skips that wait. It still needs the tablet's answer.

That [let a reset odometry pass](reset-odometry-passed-for-a-late-start.md), so the entrance must now be unmapped too.

**Test.** `tests/nodes/scout/test_launch.py`, which failed before.
