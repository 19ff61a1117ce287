# Reporting position and liveness once

## Problem

A scout's position travelled in the mesh's keep-alive, in a packet of its own. Every 5 s each relay then sent its own report to the tablet,
over up to ten hops. A packet costs about 130 bytes of air on each hop whatever it carries, and these carried 7 and 25 bytes. Positions
also made the mesh depend on the drone's flight state.

## Options

| Option | Result |
|---|---|
| Forward at once, adding one's own report | On paper, each leaf's packet still makes the whole way, and most relays are leaves |
| Hold each report until a deadline that follows from its age | On paper the same: a leaf sends at its deadline, so no relay after it can wait |
| **Relays send in the order of their distance from the tablet** | Chosen. It needs a common clock only for the saving: a report that misses a relay's turn is forwarded by itself |

A scout's state is now an ordinary message, so it joins the packet of its gossip, and the keep-alive is sent only on a link that is otherwise idle.

## Measurements

`benchmarks/message_traffic.py` and `tablet_freshness.py`, simulated without faults, one run each, before and after. Scouts reported every 5 s in
these runs, against about 6 s before; I then set 5.5 s.

| Run | Hops of relays' reports | Hops of scouts' states and gossip | Silent drone-seconds |
|---|---|---|---|
| `pollard`, 130 s | 4,613 to 2,148 | 4,166 to 5,039 | 476 to 0, of 30,000 |
| `field`, 140 s, seed 61 | 4,306 to 2,377 | 11,723 to 12,222 | 2,473 to 3,831, of 32,000 |
| `field`, 140 s, seed 62 | 4,038 to 2,520 | 11,944 to 12,101 | 2,645 to 1,118 |
| `field-demo`, 150 s, two seeds | 162 to 169; 186 to 189 | 2,579 to 2,301; 2,398 to 2,160 | 19 to 0; 0 to 0 |

Total air changed by no more than seeds differ: 34.7 to 35.9 MB on `pollard`, 37.2 to 35.9 and 34.6 to 34.4 MB on `field`. The mesh was congested in both
versions of `field`, which flagged a floor as cut off for about a minute. A partitioned floor of `field-demo` was flagged after 18 s (before: 17) and cleared 4 s
after healing (3).

Relays sent about 2,100 packets where one per interval would be 1,300: under load a hop takes longer than the 0.2 s between turns.

## What stays

- **A position's age is counted from its arrival at the gateway.** A packet carries no age on its last hop, and a frame is retried without being coded again.
  A timestamp would make the roster depend on the drones' clocks. So the tablet still confirms a floor by two timely positions.
- **The pose report** is separate. It carries acknowledged data per tile, and only under drift.

## A wrong guess

I first sent the keep-alive when the gateway had not been heard for 6 s. Its beacons count as being heard, so an idle scout never sent one.
