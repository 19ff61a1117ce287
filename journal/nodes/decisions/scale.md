# From 240 to 1,000 drones, and onto real machines

## What broke at 1,000 drones

`pollard-1000` ran as 1,001 processes on six machines of 8 cores, in real time. The flight bound is
246 to 250 s. One run each.

| Version | Usable, s | Ack p99, s | Cause of the delay |
|---|---|---|---|
| A feed window per shard | Not by 400 | 2.6 | 544 kB in flight; 11,930 messages expired in relays ([tablet feed](tablet-feed.md)) |
| One window for all shards | 295 | 16.0 | 300 scouts filled the link tables of the first replicas to land, which went silent for 100 s; four were replaced although alive ([mesh congestion](../../network/decisions/mesh-congestion.md)) |
| A link limit that is enforced (seed 2) | 265 | 2.9 | |
| The same (seed 101) | 270 | 2.5 | |
| With hot shards and cheaper applies, on one machine of 32 cores (seed 101) | 270 | 2.6 | |

Neither fault showed at 240 drones, and the second did not show in the first large run either: an
unrelated fix to link eviction had landed in between. A review found a third by calculation. With
12,288 tiles on 3 replicas the feed's dictionaries exceeded the memory limit
([node review](node-review.md)).

The estimate of 510 s for one pass of views assumed 750 B a view. One pass takes 35 s.

## Why some per-node figures are not within 25%

[The table](../../measurement/decisions/release-figures.md#scale) has the figures.

- **Scout memory** grows by 30% from 60 to 1,000 drones (14% from 240). The flight in is longer, so a
  scout holds more transit tiles, and remembers more of what is mapped. Both are bounded: the second
  at 128 tiles, the first by shedding. Nothing was changed.
- **Control traffic and median acknowledgement latency fall** by 42% and 25%. The likely reasons are that
  one crash and one hot landing weigh more among 12 replicas than among 200, and that traffic is
  averaged from launch, while replicas of a larger site are silent in flight for longer. Neither was
  isolated.

Tables that do grow: each replica keeps 4 B per tile of the whole map (49 kB), and every node has the
stations and the tile-to-shard map, which a drone would keep in read-only storage. Routing uses the
planned graph and has no updates, so nothing floods.

## Real machines

`pollard`, seed 106, on eight machines with each shard's replicas on different ones. The scenario's
own crash ran from 120 to 180 s.

| Mission time, s | Fault |
|---|---|
| 78 | Power cut on one machine, losing unsynced writes; its nodes were back at 97 s |
| 106 to 116 | A second machine frozen |
| 122 to 137 | Partition of four machines from the other four |
| 146 | Power cut on a third, which was replaced by a new machine with an empty disk; back at 263 s |

The map was usable at 160 s. 17,677 deltas were acknowledged, 20 members were replaced, replay was
bit-exact, and the audit and the independent checker were clean. The run reports itself invalid
as a measurement, since it counts the frozen machine's 10 s as an overloaded host.

**The first audit of this run failed,** with 1,665 deltas "applied but never submitted". The submissions
were on the replaced machine's disk, fsynced. But `tilemesh collect` took a node's history only from
directories that had its telemetry, which is not synced, and the power cut had left those files empty.
A rehearsal had missed it, because there the disk was wiped in place and the history stayed. `collect`
now merges the histories of all sources. The same files were collected again; the mission was not
repeated.

## What stops 10,000 drones, on paper

Ten times `pollard-1000` is 123,000 tiles and 2,000 shards.

| Limit | At 1,000, measured | At 10,000 |
|---|---|---|
| Launch, one drone per 0.25 s | 250 s | 2,500 s: the first limit, and not the software's |
| The tablet's radio, one pass of views | 35 s | 350 s; about 1,000 s at today's views per tile |
| Status polls, one per shard in 14 s | 14 a second | 143 a second, more than the radio's 117 frames |
| The four relays next to the tablet | 189 s busy, much of it for scouts at the entrance | About 1,900 s |
| Tile versions on each replica | 49 kB | 490 kB, of about 850 kB that are free |
| Path to the tablet | About 10 hops | About 25 hops, near the lifetime of a message at 50% loss |

So it needs several entrances, status summarized per region, and versions only for a replica's own
shards. Replication itself is local and does not change.

A second tablet gains nothing if it wants the same map, and today a mission has only one. At a second
entrance, reading half of the shards and linked to the first by another network, it halves the first
four rows. At 1,000 drones the same split of only the feed could gain at most the 20 s above the flight bound.
