# The repair of a full replica filled all others

An independent test of storage gave 12 replicas 600 kB of flash. Within 80 s of the first full disk, all were full, and all shards
stopped for good, also eight with under 100 entries.

## Cause

A leader replaced a full member by the nearest replica, whatever room that had. The copy filled it, and the leader went on to the next.

## Fix

A follower that is not in sync reports its free flash in each reply. It becomes a member, the standby or the successor only while
that is six times the log bytes that it lacks. In the failing case, replicas with mostly long logs held about 150 kB of log in 512 kB;
the other factor of two is for growth. A shard for which no replica has room goes on with two copies, or stops alone.

| Simulation of that case, seed 1 | Replicas with a disk error | Acknowledgements | In the last 80 s |
|---|---|---|---|
| Before | 12 | 2,999 | 0 |
| After | 4 | 3,552 | 285 |

Four more replicas were nearly full at the end, from the growth of shards that had fitted when they came. On real
processes, two replicas became full, and 325 deltas were acknowledged in the last 60 s.

We rejected a fixed limit of half the flash for new copies, which would abandon a copy that crosses it and refuse small shards too.
We did not delete former members' logs: a former member's configuration may be outdated, and its log the last copy.

## Test

Both cases of `tests/replication/storage/test_full_flash.py` failed before.

## A regression of this fix

An independent test showed that a wiped replica was never refilled once a log exceeded a sixth of its flash, although the same disk had
held it. The leader now caps the factor at what its own disk uses per byte of log.
`test_replica_with_half_of_its_flash_used_is_refilled_after_a_wipe` in `tests/replication/storage/test_disk_repair.py` failed before.
