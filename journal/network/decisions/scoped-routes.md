# Routes to the nearest relays only

All figures are simulated, one run each unless stated.

## The problem

`field` stalled on some seeds (1201: the worst floor had 67% at the end), and `field-1000` always. Tracing every packet of
`field-1000` at dc459b5 showed 93 of 200 shards able to commit at 220 s. Elections were 38% of all hops, and 42% of their packets were
dropped for lack of a route. `UNREACHABLE` notices about those drops were another 13%, and each made its recipient refuse to send for 2 s.

Every relay advertised every relay, 56 routes to a beacon, so 201 routes were renewed more slowly than they expired. At 48 replicas
the same happened on links that lose long beacons: a relay's messages reached the tablet, and the tablet had no way back.

| Over 40 busy seconds at dc459b5 | 24 drones | 240 | 1,000 |
|---|---|---|---|
| Election hops per replica and second | 0.6 | 0.9 | 12.2 |
| Notice hops, likewise | 0.6 | 0.9 | 4.7 |
| Beacons per replica, B/s | 219 | 313 | 457 |

## What prototypes showed

The cheap test is the building of `field-1000` with its 200 replicas and only four scouts, for 180 s.

| Prototype | Shards that commit | MB |
|---|---|---|
| None | 93 | 65 |
| Near first voters only | 193 | 42 |
| 24 advertised routes, then positions and the tablet's reverse path | 191 | 39 |
| Both, with a pushed feed, no notices, no pose reports and silent deploying drones | 199 | 26 |
| **The routes of this entry alone** | **189** | **40** |

The prototype could not pass a dead end, and accepted any offer for the tablet for 40 s, which counts to infinity in a partition and
delays the search for contact by as much. On one channel it had needed that: 37 of 46 relays lost the tablet's route without it.

These did not help: shards of four times the size (not usable by 170 s, against 115 s, with 80 drones), writes without a first read
(75% more deltas), and pure relays beside the tablet. One channel failed even when consensus cost nothing.

## Options for a dead end

| Option | Why not |
|---|---|
| Go by way of the tablet's tree | Needs a tablet, and a partition must keep writing |
| Depth-first search, with the visited relays in the packet | Every message for a dead replica would visit the whole mesh, and 10% are dead |
| A bit set of each subtree in the beacons | Grows with the swarm, and is stale by seconds per hop in flight |
| AODV: flood (origin, target), answer by unicast | One flood for each pair. Eight voters and many scouts ask for each dead replica |
| **Flood the target only, and let its route leave the scope** | Chosen. It reuses the distance vector, and a dead target costs 3 bytes in six tables |

The price is latency. Between the tops of two wings that meet only on the ground floor, 20 hops apart, the first reply came after 22 and
34 s. Later ones use the reverse path, and take no longer than with a full table. With every relay at its station, 100 random pairs of
64 relays were all delivered at the first attempt, without a request. In the 200-replica mission, the median relay made one request.

A reverse path carries the cost of the path so far, one byte in each relayed packet. So it is an offer like any other, and the existing
rule against loops covers all three ways: a packet whose bound does not fall spends one of six detours. Positions cost more than any
route, so falling back to them is a detour too.

## Lost beacons

48 relays lost 85% of their beacons beside the radio's 30%, while six crashed.

| | Share of relay-seconds without a route to the tablet |
|---|---|
| dc459b5 | 4.9% |
| Fetching overdue tables over the link | 0.17% |
| And a grace period that follows the measured interval between sequence numbers | 0 |

A saturated single channel on the bare mesh did not reproduce the prototype's loss of routes, at either commit.

## Wrong guesses

- **Fetch only the routes, from landed neighbours.** With two neighbours every beacon carries a table. So a link that loses long frames
  lost the neighbour itself, before it had been seen to land. The reply is now a whole beacon.
- **Fetch after four lost tables, always.** That was 4% of all packets at 200 replicas. The timeout now grows with the square of the table
  period and with the load, and a landed relay that has lost no route fetches nothing from landed neighbours.
- **A lost route marks its destination as dead.** A relay that climbs loses the low ones too. Dormant shards then believed for 60 s that
  they had no quorum, and one whose first leader was dead started 40 s late.
- **Beyond the scope, assume that a replica is alive.** Then nobody noticed a dead first leader, once its route was forgotten: six upper
  shards of `field` seed 1201 elected at 120 to 150 s, in the peak of the load. A replica whose station is within 1.25 ranges must now
  have a route, and so must the fellow members of one that has landed.
- **Record no reverse path while a route exists.** A requested route expires, and left nothing behind.
- **Keep the 12 newest requests.** After a collapse with 25 dead replicas, each request displaced another, which was made again at
  once: one relay made 25,864. A request for a live relay would not have lasted. The table now holds 64, and refuses more.
- **Ask for routes for longer after a start.** Over 100 seeds with burst loss, the first route's p90 fell only from 8.5 to 7.9 s.

## Results

With these routes and the [new placer](../../replication/decisions/first-voters.md), before the pushed feed, `field` seed 1201 was usable at
235 s. At dc459b5 it never was. By 200 s it had sent 44.3 MB against 46.0, with 71 member changes against 72. In `field-1000`, 193 of 200
shards could commit at 200 s; that run was not flown until usable.

| Mean per replica, 140 to 200 s | `field` | `field-1000` | Ratio |
|---|---|---|---|
| Beacons, B/s | 312 | 446 | 1.43 |
| `CONTROL` class, B/s | 437 | 312 | 0.71 |
| Both | 748 | 758 | 1.01 |
| Routing state, kB | 38 | 55 | 1.47 |

The state misses the target of 1.3. At 1,000 drones a relay has about twice the neighbours, and up to 25 requested routes beside its 32,
probably to replicas that are still in flight. The two runs differ in their code too: only the larger one had the pushed feed.

**Silent waiting scouts.** In `field-1000`, a third of the position reports expired at the scouts, while hundreds waited at the entrance.
Those that launch after the first minute now open no link before. The first 60 s then took 3.2 MB instead of 6.8, and collisions at 20 s
fell from 21,400 to 2,500 a second. Earlier scouts still report, so that a crew sees them before the launch. So do scouts in transit, at
about 75 B/s each: silencing them changes what the tablet can say about silent scouts.

**The scope is not what makes `field` late.** Together with withheld acknowledgements, floor verification and the pushed feed, `field` was
later than at dc459b5: four seeds were not usable by 230 s, with late deltas in many shards. A scope of 48, which gives every relay a route
to every replica, changed nothing:

| MB by 170 s; deltas acknowledged | Seed 2702 | 2706 | 2707 |
|---|---|---|---|
| Scope of 32 | 34.1; 5,646 | 34.5; 6,639 | 34.9; 7,207 |
| Scope of 48 | 35.5; 6,162 | 34.3; 6,948 | 33.9; 7,071 |

The removal of the notices and the new placer were not ablated. On seed 1201, the later code sent 27% more delta bytes by 140 s.
