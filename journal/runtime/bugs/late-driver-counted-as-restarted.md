# A driver that started 5 s late counted as restarted

The tests of drivers failed on loaded hosts, and their [trace](../decisions/driver-loop.md#what-went-wrong) found it: a scout whose driver was over 5 s late for a planned launch had to verify its pose, and a lone one then never wrote.

A late host already had a rule: with exact odometry, a first boot within 30 s has no correction to forget. The driver's boot now uses the same function in the planned launch.
A tablet's own launch needs none, since the drones are running before it.

**What remains.** After 30 s, or with drifting odometry, a late first boot still counts as a restart. By its own files and readings, it equals a restart on a wiped disk with a reset odometry.
Only its peers could tell the two apart, by never having heard it. That was not built.

Test: `test_driver_in_the_planned_launch_follows_the_same_rule`.
