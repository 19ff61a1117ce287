# Damage outside the records accumulated unnoticed

**Found by** an independent test of the [verification in flight](corrupt-entry-drops-log.md).

**How it showed.** One bit flipped on each of three running replicas, 70 s apart, and all restarted later. In the WAL's header,
that lost 122 of 122 acknowledged deltas; in the page of the `owner` table, 839 of 839.

**Cause.** A running SQLite reads the WAL through its index, and verifies no checksum. Only a restart does, and drops every frame
after a damaged one. An idle replica's data could stay in the WAL for the whole mission. The verification also skipped the owner.

**Fix.** Each pass checkpoints the WAL and writes the owner again, which begins a new WAL. The checkpoint is passive, since
`TRUNCATE` would block the node behind a reader.

**Cost.** One more sync and checkpoint per replica every 20 s, not timed.

**What remains.** A file that is set aside keeps its flash, so a replica that was over half full cannot open again. We kept that,
since the earlier erasure could destroy the last copy.

**Test.** The first two tests of `tests/replication/storage/test_disk_repair.py`, which failed before.
