# `recover` made a running replica treat its healthy disk as failed

**Found by** an independent test of consensus and storage. After 4 of 10 commands the survivor restarted all its shards, and those
that were already recovered acknowledged nothing for 12 to 13 s.

**Cause.** A replica always has a transaction open. If it had read in it before the command committed, SQLite refused its next write with
`SQLITE_BUSY_SNAPSHOT`, which no busy timeout covers.

**Fix.** The service ends a transaction that has only read, and takes the write lock, before it handles a message or polls. It releases
the lock at the end of the poll. So the two processes wait for each other. Ending the transaction alone would have left the same race
within one call, and a retry would have had to undo the state in memory.

**Cost.** A few statements without disk writes per call. `recover` reports a locked disk if the replica is paused inside a call.

**Test.** `test_override_causes_no_disk_error_in_a_replica_that_has_read` in `tests/replication/test_override.py`.
