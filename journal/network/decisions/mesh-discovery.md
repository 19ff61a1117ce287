# Routes from beacons

## Problem

[Routing](mesh-routing.md) read stations from a plan made from the true building, and predicted links
with the simulator's formula. Relays now fly for a minute or two, choose their own positions and die.

## Options

Only the distance vectors were built. The others were rejected by estimate.

| Option | Flaw |
|---|---|
| Link state | Every change reaches every relay: about 13% of each radio with 200 flying relays |
| Routes on demand | A flood is one unicast per link, since neighbours listen on different channels |
| A tree toward the tablet | Needs a second mechanism between replicas, and another root without the tablet |
| **Distance vector in beacons** | Bad news travels slowly |

A route takes 2 bytes and a beacon holds at most 56, changed and near ones most often. A packet
carries the cost that its last hop expected, and lists the relays that could not lower it. That makes
forwarding finite on stale routes, so it need not wait for the vector to converge.

## Withdrawing a dead relay

32 idle relays, four seeds.

| Rule for accepting a route | Relays that still had one |
|---|---|
| RPL's: up to 4 hops above the lowest cost without a new sequence number | 13 to 32 after 40 s |
| 1.5 hops, and a request when a beacon shows a missed change | 0 to 20 after 40 s, and rising again |
| **Babel's, with a grace period at the failed link** | None after 20 to 30 s |

The wrong guess was that a bounded increase ends quickly. Sequence numbers still in transit kept
resetting the bound.

## In flight

The first 55 s of `pollard`'s messages, replayed on the bare mesh with its flights and own budgets.
Shortest paths would relay 8,800 times. Each row changes one thing in the nearest bold row above it.

| Change | MB sent | Lost | Relayed | p99, s |
|---|---|---|---|---|
| **First version: a beacon per 6 s in the crowd** | 8.1 | 13.5% | 28,800 | 4.3 |
| Always delay acknowledgements | 8.1 | 12.4% | 28,200 | 5.4 |
| Avoid links from 55% of the range, not 70% | 8.5 | 13.2% | 35,300 | 3.8 |
| Three detours, not six | 6.8 | 19.7% | 20,900 | 3.8 |
| A beacon per 2.3 s | 6.9 | 5.9% | 19,100 | 4.5 |
| **Three times the beacons while links fade; a smaller penalty for weak links** | 6.8 | 5.0% | 16,300 | 5.0 |
| Five times the beacons | 6.7 | 4.8% | 14,400 | 5.4 |
| Timeouts of moving links a third shorter (kept in part) | 6.6 | 4.8% | 16,100 | 3.6 |
| An unheard link is assumed to weaken by 2.5 m/s, not 1 (kept) | 6.0 | 3.8% | 14,600 | 3.2 |

The wrong guess was that beacons are the cost to minimize. They were 2% of the bytes, and stale
routes tripled the hops. In a stairwell one slab adds 15 m at once, so links age faster than drones fly.

## Open

On 16 channels with shadowing, the first 50 s of that replay lost 29% of the messages, and beacons,
which go out on every channel, were a quarter of the bytes. That was before the last bug in
[medium access](medium-access.md) was fixed.

## The resulting rules

| Part | What holds |
|---|---|
| Links | Frames carry a keyed tag and are not encrypted. A challenge starts each session, so frames of earlier sessions are void |
| Discovery | Relays beacon about every 2 s, and slower in a crowd. Each beacon carries the routing table on only some channels, so its cost per node is bounded |
| Routes | A loop-free distance vector. A link costs more if it is lossy, or weak while an end moves. The radio's reach is learned from signal strengths |
| Failures | A link fails after 2.5 s of unanswered frames, and a weak one in flight at its first silence. Its messages take detours that never revisit a relay, or wait briefly for a route |
| Backpressure | A full relay blocks the class at the neighbour that fills it |
