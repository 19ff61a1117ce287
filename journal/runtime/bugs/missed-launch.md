# A newly installed host missed the launch, and said that it had started in time

**Found by** an independent test of the connectors.

**How it showed.** `node` printed "mission time -116 s", was silent for 150 to 203 s, and once missed the whole mission with exit code 0.

**Cause.** It printed the time before it compiled its kernels, one after the other in one process.

**Fix.** `node` compiles on all cores with the usual notice, and prints the time afterwards. Nodes that start after the mission's
end make its record invalid, and `hardware.run_node` raises in that case.

**Cost.** None with a complete cache, apart from building the air twice.

**Test.** `test_host_whose_preparation_outlasts_the_mission_is_invalid` in `tests/runtime/hosts/test_host_restarts.py`, and
`test_node_that_starts_after_the_end_is_refused` in `tests/cli/test_driver_readings.py`. Both failed before.
