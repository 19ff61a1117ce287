# A disk that was restored from between `recover` and its takeover repeated the recovery

**Found by** an independent test of consensus and storage, as the rest of [an earlier bug](rollback-after-recovery.md).

**How it showed.** The restored replica found no leader for 12 s, and made itself the only voter again. Readers then lacked the
deltas since the first recovery, until the other replicas had restored them.

**Cause.** The override is a record on the disk, and any boot could use it.

**Fix.** An override names the nonce of one boot. `recover` tests whether the database is open, by asking SQLite for an exclusive lock.
If it is, the override is for the running boot. Otherwise the next boot writes its own nonce into the record as soon as it sees it.

| Option | Result |
|---|---|
| Let an override expire | Rejected: a stopped replica may start at any later time, and safety would depend on a clock |
| Keep it in a file beside the database | Rejected: a restored directory has that file too |
| Wait to see whether the replica takes it | Rejected: a paused replica looks stopped |

**Cost.** A replica that restarts before its takeover needs the command again, which the command says. So does a stopped replica whose
database another program has open.

**A stopped replica.** Its copied files equal those of its first start byte for byte, but not in their change time, which no copy can
set. So `recover` creates an empty file, `override.token`, and writes that file's change time into the override. The next boot deletes
the file, and uses the override only if the times are equal. They are compared, never ordered, so no clock matters. The cost is that
files which are copied, or get another owner, before the first start need the command again. The command says so. We had first
rejected a file beside the database, since we thought only of its content. `tests/replication/test_override_validity.py` restores the
directory and the database alone; both repeated the recovery before.

**What stays.** A block image or a snapshot of the file system keeps that time. If no other
node answers, both starts receive the same input, and the first must take over. So the second does too, in another epoch, and the
others restore their deltas. `test_override_of_a_stopped_replica_is_not_used_again` is expected to fail.

**Tests.** `test_override_on_a_rolled_back_disk_is_not_used_again` and `test_command_writes_an_override_for_one_boot` in
`tests/replication/test_override.py`.
