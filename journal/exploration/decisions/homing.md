# Orders, and the way home

## The problem

A search team could neither recall the swarm nor ground it for a helicopter, and every drone stayed in the building: `returned_share` was 0.04 on `incident-demo`.
A fifth of its drones are replicas, so the target of 80% needs some of those too.

## Carrying the order

| Option | Verdict |
|---|---|
| A message to each drone, repeated until acknowledged | 240 routes and sessions when the operator needs it most, and it ends with its tablet. Not built |
| A field in each tablet's announcement | No change to the mesh. But the shortest frames have one byte left, and a wiped tablet overwrites its own order. Not built |
| A register only | It reaches five replicas, after a quorum round. It remains as the copy on disk |
| **An ownerless value in the beacons, of which the greatest wins** | No byte until the first order, then 7 in every second beacon. Merging is `max`, so restarts, several tablets and withdrawals need no rule |

The value is the time of issue and the order. That one choice also keeps it out of later sorties, since a drone compares it with its own launch. The confirmations
ride on the position reports. The first version let the value displace a due announcement; an unchanged one then came only in every sixth beacon, so it now waits one beacon instead.

A drone that restarts on the ground would take off before it hears a landing order. It now listens for 8 s.

## The way

`benchmarks.homing` recalls a swarm on the ideal mesh. Flight times in seconds, as median and worst of the drones:

| Building | Retrace the own flight | Fly to the entrance as to any goal |
|---|---|---|
| `field-demo`, six seeds | 18 to 27; worst 67 | 14 to 23; worst 46 |
| A tower of 12 floors, 72 drones | 71; worst 193 | 42; worst 121 |
| Flats, two seeds | 23 to 25; worst 44 | 21 to 26; worst 44 |
| Offices, two seeds | 24 to 33; worst 92 | 24 to 28; one of 44 never arrived |
| Collisions in `field-demo` | 2 of 198 | 0 of 132 |

The first guess was that the trail, a way known to exist, would be both safer and more predictable. But a drone that has landed has no voxel map, so it skips few of its loops, and
a steep passage cannot be retraced downward unseen. The direct way is the default, and the trail is the fallback after 30 m without progress. With a collapse of the middle floor
6 s after the recall, 480 of 480 drones came home on 20 new seeds, none collided, and 3 needed more than their reserve.

In a home whose entrance is above the basement stairs, half of the drones landed in the basement, took off and landed there again, without end. A later landing now needs ground that the drone has seen.

## When to leave

| Question | Choice | Why |
|---|---|---|
| Fly home as soon as the battery is down to the reserve? | No, land and wait | Time on the ground is free, the evidence is delivered from where its shard is, and the operator keeps scouts on the top floors |
| Keep the reserve always? | Only after the tablet's first permit, and never against a task | A top scout of `field` needs 130 s out and a reserve of 205 s, of 420. One of `field-1000` cannot return at all. Before the first permit, no flight changes |
| Let relays leave by what they hear? | On a recall only | The wave is serial: 260 s on the tower, against 121 s for the longest flight. No drone lost its uplink in any run. At the end of a sortie, each relay goes by the clock instead |
| Map on the last flight home? | No | Nothing seen after the closing time can be saved, and a scout without new frames writes all that it holds |
| Let all relays leave in time to arrive? | Not those on the tablets' floors | A tablet at another entrance would never hear that the logs are final |

One sortie of `incident-demo` with drift (0.02 m per root second, 1 degree a minute), two destroyed drones and a collapse during the return: 22 of 24 came home, none collided, no sample
was shed or left in a scout, and no acknowledged delta was lost. Two sorties of it as packaged (seed 11): 22 and 24 of 24, with two destroyed in the first.

## What remains

- A recalled relay waits for every farther drone, also for one that is flying along with it.
- The reserve among rooms is a factor on a straight line. One home needed 11 times its estimate by the trail. The cell map's cost would be exact.
- In `incident`, the relays at the far side of the ground floor cannot arrive in the 55 s after the closing time, and stay.
