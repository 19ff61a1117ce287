# `run_node` started on a disk that another process was using

**Found by** a reading of the code, in an independent test of the operator's tools.

**Cause.** Only the ports kept `node` from starting twice, and a hardware driver binds none. Two boots of a replica then wrote one log and one set of votes.

**Fix.** `node` and `run_node` lock each node's stamp in `telemetry/` while they run, and refuse a locked one.

**Cost.** One open file for each node.

**Test.** `test_node_that_is_running_is_refused` in `tests/cli/test_hardware_restarts.py`, which failed before.
