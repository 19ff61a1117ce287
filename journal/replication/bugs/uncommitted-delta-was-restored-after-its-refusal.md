# An uncommitted delta was refused as stale, and restored after a recovery

**Found by** the work on [withdrawals](refused-delta-is-restored-beside-its-replacement.md), which left it as an expected failure.

**How it showed.** A deposed leader held a delta that never committed. Its successor refused the delta as stale. After a recovery the
deposed leader returned, and restored it beside its replacement.

**Cause.** A refusal as stale has no log entry, so the restoration saw none.

**Fix.** The refusal follows from committed state, which the log still has. The leader skips a restored delta if all of these hold:

1. Its entry was beyond the sender's commit index. A replica now stores that index with each archive.
2. The sender's log ends in the epoch of the delta's base, in a lower term than the leader's last one of that epoch. So a later leader
   lacked the entry, and it was never committed.
3. The delta was stale when the leader's log left that epoch.

It logs nothing, so a log that did commit the delta still restores it, and a scout that still asks withdraws it.

| Option | Why it was rejected, by reasoning |
|---|---|
| Log every refusal | It costs every mission an entry and a commit per refusal, most of all after a dropout, and tells the leader no more than 3 |
| Only 2 | It drops committed deltas that two old disks have lost. A test restores such a delta |

**Cost.** Two fields in `RestoreRequest`, and one in the shard's record. An acknowledged delta is skipped only if every log that knew
of its commit is gone, the prevailing log lacks it, and it is stale there.

**What stays.** The refusal is unknown if the survivor is the deposed leader itself, or lacks the versions that made the delta stale.

**Tests.** The tests of uncommitted and committed deltas in `tests/replication/recovery/test_withdrawal.py`.
