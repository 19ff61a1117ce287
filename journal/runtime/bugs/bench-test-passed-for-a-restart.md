# A new launch after a bench test counted as a restart (narrowed)

**Found by** an independent test of the operator's tools. The node kept the test's map, and ran with a clock that was ahead by the test's length.

**Cause.** A driver's time behind the node's records was always taken for a clock that a restart had reset.

**Fix.** `run_node` refuses if the system clock also shows that the telemetry was last written over a mission's length and a minute ago: that mission has ended. Neither clock decides alone, since a restart can reset the first, and a time server can advance the second. Nothing is deleted, and touching the file overrides the refusal.

**Cost.** A restart in flight is refused if the driver's clock goes back while the system clock jumps forward by that much.

**Still open.** An earlier launch, a system clock that stood still, or a copy with new file times leaves no evidence. Discarding the records would lose a restarted replica's data, and refusing every reset clock would keep it down.

**Tests:** `test_launch_long_after_a_bench_test_is_refused` and the expected failure `test_bench_test_leaves_no_clock_offset` in `tests/cli/test_hardware_restarts.py`.
