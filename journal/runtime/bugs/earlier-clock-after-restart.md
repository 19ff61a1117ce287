# A tablet that restarted with an earlier clock showed dead drones as in contact

**Found by** an independent test of the clients.

**How it showed.** All nodes were killed at 90 s, and the tablet restarted with a clock 90 s behind. 45 s later every drone was in
contact and every tile current.

**Cause.** The newest status is the one with the largest time, and every stored contact seemed to lie in the future.

**Fix.** No node starts before the last time in its telemetry, nor the tablet before its last stored status, which also outlasts a
power cut. A host then [takes the others' time](clock-offsets.md) if any answers. `run_node` adds an offset to its driver's time. At first
that was constant, and an independent test showed that a corrected clock then ended the mission early. A forward step now reduces it,
unless the wall clock shows that it was a pause, which a second test found.

**Cost.** None. A lone tablet whose clock has lost the outage cannot know its length, so its ages omit it.

**Test.** `test_tablet_that_restarts_with_an_earlier_clock_continues_its_time` in `tests/cli/test_driver_readings.py`, which failed before.
