# Tile ownership: shards, leaders and what they cost on the radio

## Problem

Each tile needs one order of versions and two synced copies before an acknowledgement, on radios that
net about 18 kB/s. Leaderless merging was ruled out on paper: one replica could refuse a delta that
another accepts, and the scout's rebase would count the evidence twice. One Raft group per tile was
ruled out by its heartbeats. What remained was one group per block of tiles.

## Placement

Recursive bisection gives one block per replica; on `pollard`, 64 tiles each. Leaders come from a
minimum-cost matching and followers from four greedy passes: 40 replicas hold three shards, 4 hold two
and 4 hold four, and all members are in direct range of each other. It takes 29 ms for 48 replicas.

I first expected a choice between floors to exist everywhere. It barely does: relays stand 32 m
apart in four vertical stacks, so the diagonal of a floor is out of range. The first `same_floor`
run was identical to `across_floors`, because the range penalty outweighed the floor policy. The policy
now outranks the link between the two followers, which 42 of 48 `same_floor` shards lack.

## Measurements

All are `tilemesh simulate pollard`, seed 1, **one run each**, so one 5 s step of the usable time is
within noise. The flight bound is 143 s. Air is what replicas sent and received. The two tables are
from different commits of the mesh and do not compare with each other.

With the leader crash, 200 s. The crash hits a different replica in each row.

| Variant | Usable | Surface delay p90 | Ack p50 / p99 | Acks | Air |
|---|---|---|---|---|---|
| Across floors, batching (chosen) | 155 s | 19.6 s | 0.24 / 2.2 s | 18,543 | 96.2 MB |
| No batching | 165 s | 27.6 s | 0.14 / 2.7 s | 17,261 | 99.7 MB |
| One floor | 165 s | 36.3 s | 0.26 / 2.2 s | 16,253 | 103.0 MB |
| Tablet's neighbours avoided as members at ten times the cost or more | 155 s | 24.9 s | 0.25 / 2.6 s | 17,392 | 95.5 MB |

Without faults, 165 s:

| Variant | Usable | Surface delay p90 | Ack p99 | Longest grant wait | Replication class | Air |
|---|---|---|---|---|---|---|
| Multicast, leadership transfer (chosen) | 155 s | 20.2 s | 3.0 s | 43 s | 6.78 MB | 67.2 MB |
| Unicast | 160 s | 21.9 s | 3.0 s | 39 s | 7.03 MB | 67.5 MB |
| No transfer | 155 s | 20.8 s | 2.6 s | 56 s | 6.87 MB | 65.3 MB |

- **Across floors wins** on delay and air as well as on surviving a collapse.
- **Batching** (hold entries for 0.5 s times the radio's load) costs 0.1 s at the median and carries 7%
  more deltas on 4% less air. A delta is about 40 B, so frames and their acknowledgements are half
  of all air time, and the number of messages matters more than their size.
- **Multicast gains little**: 5% of the replication class per delta. The first design expected deltas of
  400 B; the mesh shares only messages of 100 B or more, and most appends are smaller.
- **Leadership transfer is close to a draw.** It fired three times. A second pair of runs, with the
  crash, agreed: the longest wait fell from 67 to 38 s and the delay p90 from 21.0 to 19.4 s, but the
  ack p99 rose from 3.2 to 4.4 s. A saturated leader is usually also its scouts' gateway, so it goes on
  relaying what it no longer leads. It stays, since surface delay and starvation matter more to the map.
- **Moving members away from the tablet gained nothing**, so the small penalty stays.

## Hot shards

A block's tiles are neighbours, so one leader served most of a hotspot while its followers only applied,
and one of them needed a relay. The plan knows the hotspots. Their tiles are now dealt to three leaders
in range that follow each other: each still applies every delta, but codes only a third of the bases.
Together with [sparse records](apply-cost.md), hot writes rose from 18 to 35 a second; the two were not
measured apart. Moving tiles between shards at run time would also serve unplanned hotspots, but needs a
transaction across two logs, and was not built.

## Messages that are not sent

- **No commit message.** The leader syncs before it sends, so a follower that stores an entry of the
  current term knows of two copies and applies it. A write costs one append and one reply per follower.
  The price: a follower can be ahead of the leader, so a confirmed read waits for the leader's last
  index, not its commit index.
- **No retransmission on a timeout.** An empty probe follows the entries, and only its reply rewinds.
  Followers received 0.4% of entries twice (164 of 37,497), the crash included.
- **No heartbeat per group.** One per pair of replicas lists their shards, and any frame counts as a
  sign of life, so congestion looks like health. Fault-free runs had no election beyond the first one
  and the transfers, and no replacement.

## The resulting placement rules

The bounding box is bisected into one block of tiles per replica, floor by floor if that gives equal blocks.
A tile never changes its shard.
The first members are the replicas that are expected to land there. The first witnesses land early,
near the entrance, so that they never share the members' pack.

A shard is **dormant**, and sends nothing, until its first leader has landed, a scout asks for it, voters
go missing, or the flight has taken too long. Until its first commit, any voter may lead it, so it
outlasts all of its members. From then on, each leader moves its shard by what [the mesh](../../../docs/network.md) has learned:

| What moves | To |
|---|---|
| The leadership | The landed replica nearest to the tiles: at once if it is among them, otherwise once the detour has cost as much as a move. From a saturated radio, to a member with spare air time. After an outage, a move waits as long again, at most 20 s |
| Members | Neighbours of the leader on two other floors, if need be over two hops. `replication.placement = "same_floor"` does the opposite |
| Witnesses | Nearby replicas, with at most three voters on two adjacent floors where the swarm allows it |

While all members are within two adjacent floors, scouts keep their evidence, and the leader takes a
landed replica on another floor. Writes wait at most 45 s for that, and not at all if no such replica can exist.

A leader asks waiting scouts to pause, and tells them when it takes writes again.

A new member catches up before it replaces an old one, which keeps its log. A client first asks the
landed replica nearest to the tiles, and follows redirects. It stays with a leader through a timeout, and
searches outward through all replicas, ever more slowly, only if no member answers.
