# The test of "Look again" flew differently each time

**Found by** a full run of CI, in which it failed after it had passed in the run before. At 160 s, no scout had reported the person again.

**Cause:** its swarm exchanged registers on a thread that runs on the wall clock, so the radio traffic, and with it each flight, depended on the host's timing.
It also shared that swarm with tests that a worker may or may not have run first.

**Fix:** the test has its own swarm, which exchanges no registers. Its assertions and its 50 s are unchanged. Five parallel runs passed with identical tile versions and times of sighting.

**What remains:** in that one flight, "Look again" brought no new report within 50 s; not traced. The passing flight takes up to 43 s. Other tests with `exchanges_registers=True` also have flights that vary.
