# Recovery, failover and replacement

## Problem

A replica cannot tell an old disk from a current one, so every start must be treated as a possible
loss of memory. But a shard must also start when one member never arrives, acknowledge within 10 s of a
crash, and have three copies within 120 s of a loss. `docs/replication.md` has the resulting rules.

## The first start

If every start is a recovery, one member destroyed before the first contact blocks its shard for good.
An unused disk is no evidence: if A and C may start a shard without B, then A, rolled back to its
pre-launch disk, may start it again with B. Some evidence must come from outside the disk.

| Evidence | Result |
|---|---|
| A witness, such as the tablet | Not built: writes must not depend on the tablet |
| The clock is before the landing time | Built first. The whole-system search reset a clock to zero together with such a rollback, and lost acknowledged deltas in 2 of 600 seeds |
| The drone is at the launch point, and takes no part until it has left | Chosen. It needs no clock |

## Failover

| Measurement | Result |
|---|---|
| Crash to a new leader that can commit, test cluster, 0.03 to 0.3 s per message, 300 seeds | Median 4.6 s, worst 5.3 s |
| Crash or loss of the busiest leader to the shard's next acknowledgement, simulated `pollard`, 8 shards in 7 runs | 3.7 to 7.1 s |
| Restart after 60 s to recovered, `pollard` | 6 to 10 s |

A tie-break in the pre-vote missed the case where one follower grants and then campaigns: the worst of
100 seeds took 9.4 s. Now the better of two candidates starts the next term at once.

The test of the 10 s limit first failed on seed 0 although the leader was ready after 4.7 s: its
clients picked replicas at random and kept picking the dead one. They now rotate, as scouts do; the
limit and the seeds are unchanged.

## Replacement under load

`pollard` with `send_redundant`, the busiest leader destroyed at 120 s; it held two shards. Seconds
until each had three recovered members, one run each:

| Change | Shard 3 | Shard 5 |
|---|---|---|
| The copy in the catch-up class only | 100 | over 142 |
| The copy moves to the replication class 6 s before the swap | 110 | 114 |
| The learner rests between batches of its backlog | 90 | 110 |

The catch-up class got about 1 kB/s of a saturated radio, hardly more than the log grew. After that I
expected the radio to be the limit still, but it was the learner's processor: 65 to 78% busy, it applied
each batch before it read the next frame. The swap needs entries stored, not applied.

## Bugs

| Found by | Bug | Fix |
|---|---|---|
| Consensus search | A removed follower took the leader's heartbeats, sent for another shard, as proof of membership, and served stale reads for good | A heartbeat lists each shard's followers |
| Consensus search | During a swap, an empty old member and the empty new one counted as two lost disks | Count per membership |
| Consensus search | A member elected while its own removal was pending raised `KeyError` at the commit | It steps down |
| Consensus search | A damaged schema made SQLite's error message undecodable, which stopped the node | Check the schema and the pages at start; erase and refill |
| Scripted test | A replica with a full disk stayed offline, so a restarted member never heard from it | It stays online and ignores entries for 10 s |
| Whole-system search | A second failed sync inside the error handler stopped the node | Retry under the reopen timer |
| Whole-system search | One wipe right after a swap blocked a shard, as the new member still counted as empty. The consensus search had hit this too, and I had wrongly excused it as two lost disks | A learner recovers before the swap, on a quorum-confirmed report from the leader. An unconfirmed report would let a deposed leader release a wiped member. The excuse is gone from the search |

## Not solved

Replacement time grows with the log, and 120 s has little margin on saturated radios. Before the
learner's pacing, `benchmarks.fault_missions` measured 143 to 289 s for logs of 5,000 entries, and 127
and 161 s for a neighbour of the tablet in `pollard` with `send_redundant`. Neither was measured again.
Untried: an earlier start, a larger window, and a different learner for each of a lost replica's shards.

A member that restarts while another is destroyed and not yet replaced blocks the shard until
`tilemesh recover`. It may have forgotten a vote for the destroyed one, and nobody can tell it so.
