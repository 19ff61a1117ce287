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
limit and the seeds are unchanged. An independent review found the test as strict a check of the
replicas: it passes on 100 of 100 seeds (median 5.3 s, worst 6.8 s), and with the silence timeout raised
from 3 to 8 s all five of its seeds exceed the limit (10.2 to 12.2 s). Only the client's luck is gone.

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

## Long logs

With `send_redundant`, three copies took up to 289 s. That figure was the time until the new member had
*applied* the log. A delta is durable once it is *stored*, so the work below shortens that time, at
the cost of the other. For one commit the check limited only the stored time. That was a weaker test,
so it holds both to 120 s again, and `benchmarks.fault_missions` reports the `send_redundant` misses.

Each mission ran once up to the fault and was then forked for each variant, so all variants start
from the same state. One run each; seconds for each of the destroyed replica's shards.

`demo` with a 16 x 12 sensor, replica 2 destroyed at 250 s, logs of 100 to 155 kB:

| Variant | Stored | Applied | Entries in 120 s |
|---|---|---|---|
| Before | 151, 103, 130 | 151, 103, 142 | 1,473 |
| Only W: a window of 8 kB, not 3 kB, once the copy stops yielding | 103, 94, 106 | 113, 100, 160 | 1,433 |
| Only U: it stops yielding when 3 kB/s would end it at 95 s | 149, 100, 111 | 150, 100, 152 | 1,412 |
| Only D: the receiver of a copy defers its backlog | 138, 123, 90 | 189, 160, 232 | 1,525 |
| W and U | 88, 89, 99 | 110, 96, 159 | 1,394 |
| W, U and D | 89, 93, 72 | 157, 139, 195 | 1,459 |
| The same with a window of 12 kB | 83, 86, 73 | 152, 135, 189 | 1,434 |
| W, U, D and S: the sender of a copy defers its backlog too | 92, 92, 73 | 157, 142, 197 | 1,438 |
| **Chosen**: also an earlier start (1 and 2 kB/s, not 2 and 3) and distinct learners | 76, 76, 71 | 189, 123, 130 | 1,394 |

The same at 600 s, logs of 240 to 380 kB (2,900 to 4,000 entries):

| Variant | Replica 2: stored | Applied | Replica 4: stored | Applied |
|---|---|---|---|---|
| Before | 186, 126, 169 | 280, 126, 197 | 172, 142, 185 | 258, 147, 218 |
| W and U | 175, 72, 167 | 280, 113, 194 | | |
| W, U and D | 183, 72, 175 | over 300, 165, 257 | | |
| The same with a window of 12 kB | 183, 71, 177 | over 300, 162, 256 | | |
| W, U, D and S | 159, 72, 146 | over 300, 237, 243 | 117, 93, 91 | over 300, 192, 231 |
| **Chosen** | **151**, 72, 107 | 260, 228, 200 | 117, 93, 91 | over 300, 192, 231 |

`pollard`, the tablet's neighbour (48) destroyed at 100 s, logs of 49 and 26 kB:

| Variant | Stored | Applied | Entries in 120 s |
|---|---|---|---|
| Before | 106, 105 | 106, 125 | 1,316 |
| W, U, D and S | 90, 87 | 132, 171 | 1,301 |
| **Chosen** | 78, 79 | 116, 149 | 1,329 |

The chosen code in whole, checked missions of `benchmarks.fault_missions`, with `send_redundant`:

| Mission | Stored | Applied | Applied, before |
|---|---|---|---|
| `demo`, each of 5 replicas destroyed at 30 s | 73 to 79 | 93 to 153 | 77 to 101 |
| `demo`, 16 x 12, replica 2 at 600 s | **141**, 103, 73 | 385, 219, 259 | 157 to 231 |
| The same, replica 4 | **121**, 97, 115 | 401, 243, 271 | 143 to 289 |

- **The window was the first limit**, not the processor as I expected. A batch is confirmed after
  about 1.5 s, so 3 kB allowed 2 kB/s, and the learner kept up with applying. 12 kB gained nothing on
  long logs.
- **Applying stalls the radio.** Replica 1 led two shards and learned a third. As soon as it applied
  that one, its two copies fell from 30 to under 10 entries a second each, with its radio at 40%.
  Hence S. A backlog under 256 entries is never deferred, since a follower with a backlog starts no
  election.
- **The cost**: the replica's shards take up to 14% fewer entries during the copy (1,183 against 1,371
  in the worst run; 8% more in another), the log is applied later, in the worst case by about 150 s, and a crash of 60 s now
  starts a copy, later abandoned, once the log exceeds 35 kB. It was 70 kB. Plain `pollard` has
  at most 37 kB at 180 s.
- **The remaining miss is close to the radio's limit.** After replica 2's loss, 1.0 MB passes through
  replica 1, which leads two copies and receives the third. At 90% load it moved 11 kB/s, so with the
  start at 18 s no schedule ends before about 110 s. The last copy alone ran at 3.5 kB/s, with the
  radio at 70%.

The consensus search passed 1,200 new seeds with these changes. In two thirds of them the thresholds
were scaled down to its short logs, and 231 seeds deferred a backlog.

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
| Review against SQLite's backup API | Erasing a damaged database failed for good unless its page size was the library's default. Latent: both are 4,096 B here | Give the empty source the same page size |

## Not solved

Replacement time grows with the log, and exceeds 120 s for some logs above 300 kB. Untried: letting the
other follower send half of the copy, and sending a snapshot before the log.

A new member starts no election until it has applied its log, but refuses its vote to a shorter log.
A leader's crash in that period can therefore stop the shard until the backlog is applied. This follows
from the code and was not measured.

A member that restarts while another is destroyed and not yet replaced blocks the shard until
`tilemesh recover`. It may have forgotten a vote for the destroyed one, and nobody can tell it so.
