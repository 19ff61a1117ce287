# A failover is bound by its quorum rounds, not by its timeouts

All figures are simulated, from `python -m benchmarks.shard_outages`. It counts idle shards too, which notice a loss later.

## Problem

After one replica's loss in `field`, its shards should write again within 10 s in the median and 20 s at worst. In three runs before this work:

| Interval, s | Count | Median | p90 | Worst |
|---|---|---|---|---|
| Follower lost | 26 | 13.0 | 24.9 | 27.1 |
| Leader lost | 13 | 16.3 | 24.2 | 36.0 |
| Any member lost | 39 | 13.5 | 24.9 | 36.0 |
| From waking to the first commit | 144 | 6.0 | 12.0 | 20.0 |

## Roofline

A hop waits 0.2 s in its queue, and the voters span five floors, so that no collapse takes half. A quorum round therefore takes 1.5 s on a quiet mesh, and 2 to 6 s
at `field`'s peak. Detection takes at least 4 s.

| Loss | Steps after the detection | With rounds of 3 s |
|---|---|---|
| Follower | The seal, beside the copy; the new configuration | 10 s |
| Leader | Pre-vote, vote, and those two | 16 s |

So the target needs fewer or faster rounds. A first start has two rounds across the building, of about 7 s each for the top floors.

## Changes

A cheaper mission stood in for `field`: its building, radio and 48 replicas, 48 scouts with 8 x 6 pixels and redundant writes, planned flights at 2 m/s, and
eight replicas destroyed between 80 and 140 s. Several losses overlap, and cut off the top floors for a while. One seed, one run each, and each row includes those above it:

| Code | Median | p90 | Worst | Start, worst | MB |
|---|---|---|---|---|---|
| Before | 14.0 | 77.4 | No end | 26 | 44.1 |
| The changes below, also in flight | 12.5 | 24.9 | 63.3 | 22 | 45.5 |
| The shorter timeout only between landed replicas (chosen) | 14.3 | 33.2 | 48.0 | 20 | 46.2 |

- A member that is no neighbour is given up after 8 to 12 s while clients wait. Before, a follower had waited 63 s for a dead leader: four timeouts of 11 s, times a factor for the path.
- A member on a lossy link no longer gets 10.5 s instead of 4. The query to other followers already covers those false alarms. Each run sealed its log once for a live member.
- A new leader sends no empty probe to a witness just before its configuration, and naming late first witnesses waits for their replacement. Empty appends fell by 6% of
  their hops until 80 s, which one run cannot tell from noise.

Only the tail has improved. The median has not, and the bytes differ by as much as the runs diverge: replication sent 3% more until 88 s, and the feed 54% more. The changes were not measured
one by one, nor on `field`.

**Three replicas** now drop a silent voter as soon as it is down, since it only becomes a reserve. That took up to 29 s on a link with long bursts of loss, and the next fault came first. Compound
seeds 9770007 and 9770037 pass since; 9770012 already did. So do 12 of 12 new overlapping outages, of which about one in four had stalled. A second loss during that one round still needs the operator.

## What failed

I woke a far shard when its first leader reached the shard's floor, about 10 s before its landing. The upper shards first committed at 47.3 s on average instead of 45.2, the mission sent 47.8 MB, and 12 members
were replaced by 60 s instead of 2 to 6. Members in flight lose their routes to each other, as in the [earlier attempt](first-voters.md#what-the-crossing-costs).

## Shards that have not started

With 200 replicas, 20 losses and four scouts, 199 of 200 shards had committed by 200 s, within 26 s of waking. The other was still dormant: its leader was in flight, and no scout had asked. None had lost its
quorum. With 10% of losses, about one shard in 200 loses four of its eight first voters. It wakes after the second loss, and needs the operator only if two more follow within its election.

## Committing on two copies

Traces of `field` at its peak showed where a follower's loss spent its time: 4 s for the detection, **8 to 12 s for the copy**, and 2 to 6 s for each round. I had taken the rounds for the larger part.

If clients wait and the best replacement lacks over 4 kB, the other two members now commit at once, and feed the tablet. Acknowledgements are `WITHHELD` until the third copy is in sync, or until the earlier timeouts of 12 and 40 s.
So an acknowledged delta has as many copies as before. The leader then sends each of those scouts a `Redirect`, which saves their wait for the next query. This state does not call for a tablet's archive, which would
carry the whole log across the building.

The price is availability after three faults within one copy. A seal let any holder of its entries take over. Now, if both remaining members are destroyed, or one is and the other restarts, the shard needs the operator even
if the first member returns. That member has every acknowledged delta. Idle shards and short copies still seal.

With commits flowing, the leader no longer saw a waiting client, and so kept the dead member as a voter for 10 s instead of 4. With four replicas, the next loss then left no quorum; `test_repair.py` caught that. Withheld acknowledgements now count as waiting clients.

### A read that outlived its log

Field seed 7 of the fault search then failed promise 5: a scout and the tablet had read version 1 of a tile that no log produced. Its delta was submitted at 42.8 s, read at 43.6 s and never acknowledged.
At 44.5 s the pack's destruction took six of ten replicas, with every in-sync member. So the read was of committed state, and only its evidence was gone. Any withheld delta allows that, also with three members.

The search now saves a shard's applied log just before it destroys all in-sync members (`testbed/faults/destroyed_logs.py`), and replays it to verify such reads by digest. It accepts only versions whose delta
was never acknowledged and had no copy on a surviving replica or in an archive. Outside the search, `tilemesh audit` still reports such a read.

## Why superseding is safe

Let C be the committed configuration, and P this leader's pending proposal, which allows no commits. The leader may propose Q in its place, with the same previous voters as P: those of C.

1. Only this leader marks P as committed, and it never does. So every election under P needs a quorum of C's voters, as one under C or Q does.
2. If Q commits, a quorum of C's voters has stored it, and refuses a candidate with P.
3. If a candidate wins under P, a quorum of C's voters has a later term, so Q never commits. Nothing was committed since P, so P's seal is true.

The proof for [two old disks](two-old-disks.md#proof) needs only that the first later configuration had a majority of voters whose quorum the candidate needs, which is 1. A configuration that the leader has inherited may have been
marked as committed, so it is never superseded. A pending one that allows commits is not either, since nothing waits for its successor.

## Smaller changes

- A new leader counts the former one's silence from its own first probe, if clients were waiting. It had waited another 8 s for a distant one.
- A failed member is replaced as a witness in the same change, if the invitation is back in time.
- A member that replies again before its replacement is in sync stays. At 30% loss end to end, 10 of 24 seeds had replaced a live member within 600 s, and now 1 does. The counter `replacements` counts completed ones now, and no longer chosen ones.
- [Routes to dead relays](../../network/decisions/old-offers.md) had kept dead members for up to 32 s.

## Results

| `field` | Outages | Median, s | p90 | Worst |
|---|---|---|---|---|
| Before, seed 3208 | 24 | 13.6 | 26.3 | 32.3 |
| New routes and superseding, the same seed | 21 | 14.3 | 22.1 | 26.3 |
| And two copies, four other seeds: follower lost | 27 | 8.3 | 13.0 | 29.0 |
| The same: leader lost | 12 | 14.9 | 20.3 | 23.0 |

## Two floors destroyed

A tower of 12 floors with 80 drones lost floors 4 and 5 at 110 s, besides its other faults (one seed, no operator, 280 s). Seven shards committed again after 18 to 68 s. One stalled: it lost three voters in the collapse
and a fourth 4 s later. No timeout could have replaced them in between, so the witnesses' was left as it is. No acknowledged delta was lost.

## Untried

| Design | Would save | Price |
|---|---|---|
| Two members' pre-votes in place of a quorum's | One round of a leader's loss, 1 to 2 s | Two members that are cut off depose the leader on their return |
| A configuration in the vote request | One round | Unsafe: a loser's configuration would outrank a committed one at the voters that missed that |

## Twelve replicas at once

`python -m benchmarks.limit_missions failover` crashes a quarter of `field`'s replicas at its peak, for 60 s. The target was 10 s for a lost leader. It is missed.

| Seed 9705 | Leaders lost | Median, s | p90 | Usable, s |
|---|---|---|---|---|
| b1228634 | 21 | 37 | 99 | 300 |
| a50c348e, with [ten voters, hurried witnesses and limited requests](lost-floors.md) | 17 | 41 | 113 | 280 |
| 28e43b7d, whose extra witnesses change less often | | 31 | | 335 |

The flights differ, and so do the victims. The medians cannot be told apart.

**A route that outlives the leader is not the cause here.** Nearly all followers had given up their leader within 5 s. On the earlier code, seven of the 21 shards took 83 to 121 s: they lacked a quorum or a member until the
crashed replicas returned, and then needed another 23 to 61 s. I logged the messages of one shard that kept its quorum, with six of nine voters alive, in another flight of that seed:

| Step | s | Why |
|---|---|---|
| Detection | 5.3 | |
| Pre-vote | 4.6 | The slowest of five voters, three floors away, across relays that are 60 to 90% busy |
| Vote | 4.9 | The same |
| First configuration | 12 | Two of the needed voters did not get it, and were asked again after 8 and 9 s |

In a quiet mesh, the three rounds took 2 s together. Many shards copy a log at once: appends to single followers were 34 kB/s at their sources. So 10 s would need rounds of under 2 s on a mesh that has just lost
a quarter of its relays, and more than half of the shards would have to keep a quorum with slack.

Untried, since one run cannot tell their gain from noise: retries of a blocking round every 3 s; third copies in the paced class while two members commit; no probes of random replicas during a young election.
