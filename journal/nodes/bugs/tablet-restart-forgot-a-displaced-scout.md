# After the tablet and a displaced scout had restarted, the scout wrote 12 m off

**Found by** an independent test of the fixes for poses, on real processes.

**Cause.** The tablet kept only in memory which scouts depend on the correction of a jump, and so cleared the restarted scout.

**Fix.** Their ids are in the stored status. A wiped tablet still cannot know them.

**Cost.** A few bytes for each status.

**Test.** `test_tablet_does_not_clear_a_displaced_scout` in `tests/nodes/test_pose_false_alarms.py`, which failed before.

**Superseded** by [verification against the map](../../localization/decisions/verify-before-writing.md), whose tests are in
`tests/nodes/scout/test_pose_verification.py` and `test_pose_radii.py`.
