# A lost scout wrote again after a restart

**Found** in the manual's limits: without the tablet's answer in 13 s, a restarted scout wrote. Reading the code showed two twins.
The tablet answered "not lost" if it had missed the report, and also if the scout had undone a jump, whose correction the restart
forgets.

**Cause.** A scout has no disk, and `PoseReporter` read missing evidence of a loss as a right pose.

**Fix.** After every restart the pose is unverified. The scout keeps its samples and reads their tiles, and writes once the search
finds mapped walls along both axes. If the search finds another pose, it moves there. The tablet's "not lost" releases it only 15 s
after its first read, and only if the views do not contradict it. The tablet withholds that answer after an undone jump.

**Measured** in simulated missions on six seeds. The error begins 6 s before the restart, and the tablet hears no report of it.

| Error | Scouts of 12 that wrote from a wrong pose, before | After |
|---|---|---|
| A jump of 1.2 m | 9 | 1 |
| A jump of 2 m, with a 16 x 12 sensor | 12 | 2 |
| A turn of 15 degrees | 11 | 1 |
| A turn of 90 degrees | 8 | 0 |

**Tried.**

- Verification by the map alone. Without the tablet's answer, 4 of 24 sound scouts had not written after 36 s, and with a 16 x 12
  sensor 14 of 24 after 50 s. Scouts that all restart before the first write would never start.
- The search's usual rule for staying accepted a pose 1.2 m off, from walls parallel to the error.

**Cost.** Sound scouts write 4 to 20 s after a restart, with a median of 6 s, against 2 to 7 s before. Without the tablet, a scout
that sees no mapped walls does not write.

**Open.** If the tablet does not know of the error and no mapped wall contradicts it, the scout resumes. The tablet keeps an
undone jump only in memory, and the scout repeats it every 10 s.

**Tests.** `tests/nodes/test_restarted_poses.py`, which has the expected failure too.

**Superseded** by [verification against the map](../../localization/decisions/verify-before-writing.md), whose tests are in
`tests/nodes/scout/test_pose_verification.py` and `test_pose_radii.py`.
