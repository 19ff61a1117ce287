# The return from a partition: what the map lacks goes first

All figures are simulated, one run each.

## Where the time went

`field`, seed 9706, at b1228634. Floors 7 to 11 are partitioned from 130 to 430 s, and the map is usable at 550 s, **120 s after the return**.
One pass of all views takes 24 s of the tablet's air, and five floors 10 s. With an election and the writes of the missing shards, the limit is about 25 s.

| Phase, s | Count | Half | 90% | Last |
|---|---|---|---|---|
| Shards committing | 48 | 80 | 120 | 128 |
| Floors explored | 12 | 128 | 135 | 145 |
| Floors usable on the tablet | 12 | 160 | 550 | 550 |

| Geometry delta, s | Median | 90% | 99% |
|---|---|---|---|
| First seen to submitted | 51 | 261 | 399 |
| Submitted to acknowledged | 3.1 | 12.2 | 229 |
| Acknowledged to on the tablet | 8.2 | 315 | Never |

Replicas computed for 8% of the mission and used their radios for 31%. After the return, the relays of floors 6 to 9 were at 50 to 65%, where a shared channel saturates.

| What the tablet lacked at 430 s | Where it was | What it waited for |
|---|---|---|
| 10 upper shards that had kept committing | On their leaders | The feed: batches that were sent into the partition counted as delivered, and the first view of floors 9 to 11 came over 30 s after the return |
| 5 shards without a leader, two of them since the partition began | Partly on their members, and the rest on scouts | Elections, which took up to 70 s on the full relays, and then the scouts' search for the leaders |

**The relays were full of reads of tiles that were mapped.** Scouts that get no new goal keep flying, and held 47,000 tiles by the time they landed. A read is their only way to learn
that a buffer adds nothing. Waiting buys such a read at any price, so all were due at once. Of 7,000 reads from 430 to 530 s, 51 were of a blank tile, and 89% of one
with four or more deltas. Those gave a delta in 40% of the cases, and 20 to 130 samples in the mean, against 2,300 for a blank tile.

## The smaller mission

`field` with `building.depth_m = 32` and 120 drones, seed 9706, has the same floors and the same tiles per replica. Floors 7 to 11 are partitioned from 100 to 400 s.
Each variant continues one forked process image of b1228634 from 370 s, so none includes what it would have changed earlier.

There, the shards of floors 9 to 11 had moved to replicas on floor 6. Scouts held over 15 m² of 120 of the top floor's 128 tiles, and did not write them. Their routes showed why:
they had failed 15 to 30 times to find the leader, and asked former members, with pauses of 10 to 40 s. **Some had heard that leader's coverage seconds before.**

| Change, each on top of the last | Recall of floors 8 to 11, 45 s after the return, % | Usable after the return, s |
|---|---|---|
| None | 83, 98, 76, 71 | Over 75 |
| Overdue minor gains on mapped tiles are paced, unless memory is low | 94, 98, 83, 73 | Over 75 |
| Coverage names the leader; with low memory, one such batch at a time | 54, 98, 88, 88 | 65 at most |
| With low memory, a pause of twice the batch's duration | 94, 98, 91, 93 | **45 at most** |

The first step gained little, since a third of the scouts were low on memory, and wrote all that they held.

## Decision

- A *refinement* is a predicted gain below the site's minor gain, on a tile with at most 48 unknown cells, that is 100 s old or may wait no longer. Contradictions and rebases are none.
- A scout has one batch of refinements in flight, at the lowest priority. It then pauses for a multiple of that batch's duration: 15 while the map grows, 4 with the tablet's permit, and 2 with low memory.
  So the swarm's rate falls with the delay, and no rate is fitted to a building. Sites with under 32 tiles per replica have air time to spare, and are not paced.
- A leader's coverage ends a scout's search for it. A leader that cannot commit broadcasts none.

Dropping such evidence unread would save all of those reads. But two in five still add surface, so that would be a loss.

## At full size, and the cost

`field`, seed 9706, with the partition above. The last two rows also have changes to routing and consensus, and differ in a few of those.

| Code | Usable after the return, s | MB until usable | Of those, bases | Acknowledgement p99, s | Samples shed, millions |
|---|---|---|---|---|---|
| b1228634 | 120 | 196 | | 229 | |
| a50c348e, without these changes | 140 | 175 | 15.6 | 388 | 28.9 |
| With them | **75** | 125 | 9.2 | 100 | 29.5 |

The audits of the last two were clean. No other seed was flown, and **the target of 45 s is missed.** The first views of floors 9 and 11 still came 30 to 40 s after the return, and floor 9 then took another 35 s.
Neither was traced in that run. In the first, such delays were the feed's recovery of lost batches and the elections of shards whose quorum lay on the other side.

The last minor gains arrive later. On the smaller mission, landed scouts read about 60 tiles a second instead of 140, on radios that are 30% busy instead of 70%.
The effect on missions whose radios stop was not measured.

Untried: a herd of scouts reads the same blank tiles when a shard returns. On one floor, 794 reads in 15 s gave 160 deltas. The leader could admit a few readers at a time.
