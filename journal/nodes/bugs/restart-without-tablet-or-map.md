# Without the tablet, a scout that restarts in unmapped space writes nothing (open)

**Found by** an independent test of the fixes for poses, on real processes.

**Cause.** A restarted scout now needs the tablet's answer or the map's agreement. Here it gets neither.

**Why it stays.** A sound scout and one that was lost before its restart then have the same knowledge: none. The earlier timeout of
13 s let 40 of 48 lost scouts write with wrong poses. We chose safety, and the scout keeps its samples until it reaches mapped space.

**Test** (expected failure): `test_sound_scouts_that_restart_in_unmapped_space_write` in `tests/nodes/test_pose_false_alarms.py`.

**Superseded** by [verification against the map](../../localization/decisions/verify-before-writing.md), whose tests are in
`tests/nodes/scout/test_pose_verification.py` and `test_pose_radii.py`.
