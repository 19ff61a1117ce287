# A hardware node ended early after a clock correction, and a second launch returned silently

**Found by** independent tests of the operator's tools and of the clients' records.

**How it showed.** A clock that was 70 s fast was corrected at 15 s, and `run_node` returned at 50 s of 120. A second call returned at once, as did
one after a complete flight. A drone that had been tested from the same directory ended as much earlier as the test had lasted.

**Cause.** The node's time never decreases, so it is the driver's time plus an offset. The end of the sensing and of the mission were compared with that sum.

**Fix.** Both follow the driver's time, also in the navigator's reserve for the flight home, and each offset is logged. A driver's time of over a
whole mission before the launch is no correction, so then the node's time counts. At first the offset decided that, and an independent test
showed that several bench tests made `run_node` return at once. A node that has flown to the end refuses a second launch.

**Cost.** A node whose clock a restart has reset runs on after the others, for as long as the clock has lost. Its battery still ends its flight.

**Not changed.** The node keeps its offset, since the records of a bench test cannot be told from those before such a restart,
unless [they are older than the mission's length](bench-test-passed-for-a-restart.md).

**Test.** `tests/cli/test_hardware_restarts.py`, which failed before.
