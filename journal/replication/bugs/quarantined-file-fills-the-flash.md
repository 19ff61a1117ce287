# A quarantined database kept a replica with a well-filled flash down

**Found by** an independent test of consensus and storage, on separate processes.

**How it showed.** With 75% of the flash used and one page zeroed, the replica had one disk error per second for the rest of the
mission. It did not vote, and its shards stayed on two copies.

**Cause.** The quarantined file counts against the flash and was never deleted. The salvage did not fit beside it, and was repeated
for ever.

**Fix.** If the log does not fit, the replica opens without it, as a new copy. While its free flash is less than the quarantined
files, it checks every 10 s whether one may go. It may if, for each shard in it, a leader has since committed a configuration with two
in-sync members other than that copy. The check reads the file itself, so it outlasts a restart.

| Option | Result |
|---|---|
| Delete the file when the flash is full | Rejected: it may be the last copy |
| Do not count it | Rejected: the flash is a limit of the hardware |

Deleting it did not suffice, for two reasons. A leader's estimate of the needed flash included the root pages, which the empty database
already had. And a leader does not ask a replica that lacked room again, so the service now restarts after the deletion.

**Cost.** The damaged file is no longer there to be examined; a warning says so.

If the shards' records are damaged, the keys of the log or of its parity name the shards. Each must then have a committed configuration that names this
boot, since only that is surely later than the lost record.

**What stays.** The file is kept if all three tables are damaged, if the replica is no longer a voter of a shard whose record is lost, or if a
shard has been recovered, since the file may then hold deltas that were never restored. The replica votes, but may take no log until
the operator moves the file away. One test expects that failure.

**Tests.** `tests/replication/storage/test_disk_repair.py`, with seven damaged pages and 50 to 80% of the flash used.
