# A host that was copied back twice silently gave the map of the first copy

**Found by** an independent test of the operator's tools. It needed no fault.

**How it showed.** A host's directory was copied at 20 s, and again to the same path after the end. `collect`, `audit`, `replay` and `export`
exited with 0, and the tiles' versions summed to 123 instead of 337. With all hosts copied twice, the audit reported hundreds of false violations.

**Cause.** SQLite deletes the WAL at a clean close. The second copy replaced the database but kept the first copy's WAL, whose pages SQLite
reads in place of the newer ones. No check compared a disk with its node's records.

**Fix.** Every writer of a node's database, `recover` included, leaves an empty WAL, which overwrites the old one. The markers' file had the
same mistake with its rollback journal, which is now truncated instead of deleted. `SQLITE_FCNTL_PERSIST_WAL` is not available in Python's `sqlite3`.

For the runs of earlier releases and for partial copies, `audit`, `replay` and `collect` refuse a tablet whose last status is older than
the `stored_s` of its telemetry, and a replica that ended with more committed entries than its disk has. `view` and `export` only warn, since that
map may be the only one left. A disk whose node a fault of the scenario killed last is left to the verdict.

At first the status was compared with the telemetry's own time. The fault search, which skews the nodes' clocks, then got four false refusals.
Only the runs of earlier releases, which lack `stored_s`, are still compared that way.

**Cost.** One empty file for each database. Of boots that ran at once, the disk need only match one. A replica that was killed is not compared.

**Test.** `tests/evaluation/audit/test_directory_copies.py`, which failed before.
