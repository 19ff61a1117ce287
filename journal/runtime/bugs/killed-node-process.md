# A node's killed process stayed down, and no command could start it

**Found by** an independent test of the operator's tools.

**How it showed.** After SIGKILL of one replica, the running command printed nothing, and another one failed with "cannot bind UDP".

**Cause.** The supervisor took the node for lost, and kept its port.

**Fix.** A planned host says so and restarts the node at once, up to ten times. A delay would have needed the node to count as down
in the fault draws, which must be equal on all hosts. The run still is no valid measurement. `tilemesh run` is unchanged.

**Cost.** None.

**Test.** `test_killed_node_is_started_again` in `tests/runtime/hosts/test_host_restarts.py`, which failed before.
