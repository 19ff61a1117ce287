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

## Repair before repeated evidence

The work above moved the time from storing to applying: with `send_redundant`, the log was applied after
up to 401 s. The leaders' processors were 50% busy with writes that add nothing to the map. The next change
throttles those writes, and replaces the deferral of backlogs (D and S above).

Missions again ran once and were forked, 20 s before the fault; each variant restarted the replicas with
its code. One run each, a 16 x 12 sensor, seconds for each of the destroyed replica's three shards.

`demo`, replica 2 destroyed at 600 s, logs of 260 to 350 kB. An apply took 1.5 M operations:

| Variant | Stored | Applied | Entries a second |
|---|---|---|---|
| Before | 110, 94, 71 | All over 200 | 14.5 |
| Throttle, start at 10 s, window of 16 kB | 71, 71, 70 | 158, 140, over 200 | 2.4 |
| Also: only the sender of a copy defers its backlog | 71, 71, 70 | 110, 139, 197 | 2.7 |
| Also: no pause between batches while no message is queued | 71, 71, 74 | 124, 114, 153 | 3.2 |

From here on, sparse tile records had cut an apply to about 1 M operations. "Base" is the last row above,
with a learner for each shard and no overload transfer during a copy.

| Variant | Replica 2: stored | Applied | Replica 4: stored | Applied |
|---|---|---|---|---|
| Only the cheaper apply | 78, 71, 94 | 198, 169, 186 | | |
| Base | 72, 71, 71 | 74, 101, 77 | 71, 71, 71 | 78, 82, 115 |
| Base, no deferral, 4 entries per call | | | 95, 92, 71 | 101, 92, 89 |
| Base, no deferral, 1 entry per call | | | 79, 71, 71 | 84, 76, 99 |
| Base and T: a leader with two more repairs than its follower hands one over | 71, 68, 68 | 84, 68, 91 | 72, 68, 68 | 86, 87, 68 |

At 1,100 s, logs of 510 to 710 kB (6,400 to 8,000 entries). Each row builds on the one above, except
where it says "instead":

| Variant | Replica 2: stored | Applied | Replica 4: stored | Applied |
|---|---|---|---|---|
| Before, with the 1.5 M apply | 131, 88, 157 | All over 200 | | |
| Base | | | 119, 106, 71 | 140, 145, over 200 |
| T | | | 98, 68, 68 | 146, 98, 174 |
| No deferral, 1 entry per call | | | 107, 68, 68 | 134, 94, 150 |
| No pause between calls | | | 111, 68, 68 | 129, 87, 115 |
| 4 entries per call on an idle radio | 82, 95, 68 | 89, 106, 107 | 134, 119, 68 | 143, 139, 121 |
| Window of 8 kB again | 85, 95, 68 | 88, 105, 106 | 82, 105, 68 | 91, 117, 114 |
| The paced class, unless it is slower than 3 kB/s | 97, 86, 68 | 97, 97, 100 | 104, 91, 81 | 104, 105, 110 |
| **Chosen**: repeated header fields XORed | 91, 80, 68 | 104, 80, 99 | 100, 76, 77 | 104, 86, 111 |
| The same in batches of 4 kB, not 2 kB | 97, 82, 68 | 104, 84, 102 | 98, 73, 76 | 106, 85, 110 |
| Instead of the XOR, deflated batches | 89, 73, 68 | 90, 94, 98 | 95, 76, 76 | 95, 102, 107 |

- **One entry per call overlaps the radio.** It takes about one frame's air time, so a replica applied at
  40% of its processor with its radio at 90%. That made the whole backlog pacer unnecessary.
- **The unpaced class starves the receiver.** In the run of 134 s, a replica that received one copy sent
  two at about 1 kB/s each, and no transfer happened for 60 s.
- **Headers are 24 B of an entry, payloads 49 to 65 B**, and payloads do not compress. Deflate is a little
  faster, but it needs an opaque message field, and only coded deltas and views may be opaque.
- **The cost**: during a repair, the shards of the replicas involved take about 3 entries a second, not 15.

`pollard`, a hot leader destroyed at 120 s, logs of 40 to 55 kB, the copy forced to start at 10 s. Here
the throttle does little: 60 to 80% of the admitted requests were for new surface. The survivor that
led two hot shards was saturated by what it received, and its two copies together moved 1.7 kB/s.

| Variant | Entries that the three hot shards' learner lacked at 40 s | Stored and applied |
|---|---|---|
| As above | 105, 337, 359 | 72, 105, 103 |
| Catch-up weight 24, not 1.5 | 3, 293, 359 | Stopped early |
| The same, and all writes throttled | 0, 230, 402 | Stopped early |
| **Chosen**: weight 24, T at any lag instead of from 1,000 entries, a 4 kB window in the unpaced class | 2, 317, 261 | Stopped early |
| The same, and all writes throttled | 1, 3, 53 | Stopped early |

Throttling new surface as well would be faster, but would delay the map after every crash, and the limit
holds without it. Instead, the copy starts early enough for 600 B/s. A crash of 60 s therefore starts a
copy, later abandoned, once the log exceeds about 24 kB. Its learner leaves the backlog unapplied.

The chosen code in whole, checked missions of `benchmarks.fault_missions` with `send_redundant`. An apply
was cheaper again by then ([the cost of an apply](apply-cost.md)), so these gains are not this change's alone:

| Mission | Stored | Applied | Applied, before |
|---|---|---|---|
| `demo`, each of 5 replicas destroyed at 30 s | 71 to 73 | 71 to 73 | 85 to 137 |
| `demo`, 16 x 12, replica 2 at 600 s | 73, 71, 71 | 73, 71, 71 | 385, 219, 259 |
| The same, replica 4 | 73, 73, 73 | 73, 73, 73 | 401, 243, 271 |
| `demo`, 16 x 12, replica 2 at 1,200 s | 87, 75, 69 | 91, 75, 81 | |
| The same, replica 4 | 89, 73, 83 | 93, 73, 89 | |
| `pollard`, 16 x 12, hot leader 36 at 120 s, four shards | 71 to 73 | 71 to 73 | |
| 75 drones on 4 floors, 50 on one landing, the hottest leader at 900 s | **145**, 73, 71 | **145**, 73, 71 | |

Replica 4 at 600 s, replica 2 at 1,200 s and the last row ran before the last fix under "Bugs" and before
writers shared a base. A hot leader of `pollard-dropout` that returned after 60 s had caught up 10 s later.

The consensus search passed 1,000 new seeds with the thresholds scaled down to its short logs, and with
applies stalled for 25 s at a time. They had 235 elections by a member with a backlog, and 38 transfers
between the senders of copies.

## A leader's crash during the backlog

A new member started no election until it had applied its log, but refused its vote to a shorter log. In
`demo`, I kept the last entries from the other survivor and crashed the leader after the swap.

| Code | Backlog | New leader serves | Next acknowledgement |
|---|---|---|---|
| Before | 3,671 entries | | 156 s |
| The member stands when it refuses a vote, leads, and hands over | 2,200 to 2,700, three runs | 4.0 to 5.6 s | 9.1 to 10.0 s |
| **Chosen**: also, a scout tries the member that named the leader second | 1,700 to 2,000, four runs | 3.2 to 3.7 s | 4.6 to 5.7 s |

In the second row, scouts tried the crashed leader and then the destroyed member. The third row is from a
later tree and a fault at 300 s, with the new member's applies stalled to keep its backlog.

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
| Test of distinct learners | The learner of an idle shard counted as silent after 6 s, just before the leader probed it, and the copy began again elsewhere | A learner that has replied gets 12 s |
| Test of a starved catch-up class | Sending the last batch of a copy reset its deadline, although earlier batches were unconfirmed. 2 of 12 seeds took about 120 s, not 70 s | Only a confirmation resets it; 40 of 40 seeds take 70 to 71 s |
| Test of mutated messages, in 41 of 81 seeds | A heartbeat with the term 2³² − 1 was accepted and stored. The next election needed a term that no message can hold, so the shard could never elect a leader again. An entry with an unknown tile or member was stored likewise | Such messages are counted and dropped; a term may be at most 2²⁴ ahead. 74 of 74 seeds pass |
| Review | Where the overload follows the leader, the two survivors passed the shard on every 8 s, but a swap needs a leader of 12 s. In the test cluster, whose load moves at once, six replacements took 73 to 205 s | No transfer for load while a swap is due: 73 to 82 s |
| Review | A leader did not account for the requests of its last 64 grants, up to 27 kB per shard | 430 B each, checked against `tracemalloc` |

## Not solved

Replacement time grows with the log. The miss of 145 s above was a log of 1.84 MB (18,600 entries), copied
at 14 kB/s; one link carries at most 19 kB/s. On a floor plan of 32 x 32 m, where three hot shards take 55 deltas
a second, a destroy at 300, 600 and 900 s took up to 81, 135 and 191 s: faster hot shards write longer logs. Only a snapshot with the log sent later would remove the
limit, but every member must hold the whole log for `tilemesh replay`. Untried: letting the other follower
send half of the copy, which helps only where the sender is the limit.

A member that restarts while another is destroyed and not yet replaced blocks the shard until
`tilemesh recover`. It may have forgotten a vote for the destroyed one, and nobody can tell it so.
