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

## Untried

| Design | Would save | Price |
|---|---|---|
| Commit on two copies at once, and withhold acknowledgements until the third | One round and the copy: 7 and 13 s until the next commit | Without the seal, a false alarm and a collapse of the other two members need the operator |
| Let the first leader skip its election | One crossing | With a launch disk it would lead term 1 twice |
| Move witnesses less often | `field` proposes 305 configurations, six per shard, each to about ten nodes | Voters stay crowded on two floors for longer |
