# A real power cut made a run impossible to audit

**Found by** [1,001 processes on eight hosts](../decisions/thousand-processes.md), when one host lost its power at 165 s and restarted at 225 s.

**How it showed.** `collect` said that no source had run 18 nodes, listed outages from second 0 for others, and refused the audit.

**Cause.** Histories and flight logs were synced, but telemetry was not, and it is the only record of when a node ran. The cut left some files empty. The 18 nodes
had been destroyed by then, so they never wrote another record. The tests' power cut is SIGKILL, which keeps the page cache.

**Fix.** A planned host syncs its telemetry too.

**Cost.** One fsync per node in 2 s, and none in `run` or `simulate`.

**Test.** `test_telemetry_of_a_planned_host_survives_a_power_cut` in `tests/runtime/hosts/test_node_process.py`.
