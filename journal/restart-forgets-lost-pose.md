# A lost scout can write again after a restart

**Open.** The manual listed one case: without the tablet's answer in 13 s, a restarted scout writes. Reading the code for a fix
showed a second: if the tablet never got the report of the loss, it answers "not lost". At 9700f3f, two of four scouts that were turned by
40 degrees then wrote, until 3.4 and 4.5 s after the restart. With no answer at all, none of those four wrote.

**Cause.** A scout has no disk, and `PoseReporter` reads missing evidence of a loss as a right pose.

**Tried.** After the 13 s, the scout counted as lost, but kept its samples, until the shared map verified its pose or a late answer
cleared it. With a 64 x 48 sensor, four sound scouts wrote again 18 to 36 s after their restart. With the small sensor of
`test_restarted_scout_writes_without_an_answer_from_the_tablet`, the scout never wrote again, so that test failed, and the change
was not kept. It also left the second case, which needs verification after every restart.

**Tests.** `tests/nodes/test_restarted_poses.py`, as expected failures.
