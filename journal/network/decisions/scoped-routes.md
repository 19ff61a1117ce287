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

## Not done

Waiting and deploying scouts still keep a link and report their positions, at 45 to 75 B/s each. Silencing them changes what the
tablet can say about silent scouts.
