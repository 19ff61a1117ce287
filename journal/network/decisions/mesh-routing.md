# Routing without a routing protocol

## Problem

The mesh must find a path whenever one exists and reroute around a crash in 3 to 4 s, at 30 to 50%
loss, with control traffic that stays flat up to 200 replicas. Every node knows the planned stations.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Flaw |
|---|---|
| Distance vector with beacons | A beacon grows with the destination count, there is no broadcast, and a dead destination counts to infinity across the whole mesh |
| Link state, flooding only deviations from the plan | Small, but it floods, and a partition changes dozens of links at once |
| Greedy descent on the planned distance | Stops at the first local minimum |
| **The planned graph, with failed links carried in the packet** | A packet to a dead node visits that node's neighbours before it is dropped |

The last is known as failure-carrying packets. The list only grows, so there are no loops, and a
breadth-first search on bit masks gives the hop counts, cached by target and list. To limit its
flaw, the relay that gives up tells the source, which then refuses that destination for 2 s or until
it hears from it. Links open on demand, so idle stations send nothing to each other.

## Results

All with `tests/network/testbed.py`, in virtual time.

Delivery of a message held for a relay that has just crashed, 100 seeds: median 3.1 s and worst
3.6 s at 30% loss; 3.2 s and 3.7 s at 50%.

False link failures in one hour, at 2 messages a second:

| Loss | Mean burst length | Failures |
|---|---|---|
| 30%, 50%, 60% | 1 | 0 |
| 30% | 4 | 0 |
| 30% | 8 | 1 |
| 30% | 16 | 14 |
| 50% | 4 | 1 |

Air time of an idle swarm, which is all scouts' keep-alives. A radio has 31,250 B/s.

| Drones | Replica, mean and worst | Scout | Peak memory: replica, scout |
|---|---|---|---|
| 60 | 65, 117 B/s | 18 B/s | 52 kB, 16 kB |
| 240 | 61, 121 B/s | 18 B/s | 61 kB, 17 kB |
| 1,000 | 64, 183 B/s | 18 B/s | 81 kB, 27 kB |

## Sharing the tablet's radio

Queues send the oldest packet first, with the age carried across hops. Measured on the `feed` and
`mission` cases of `benchmarks/mesh_throughput.py`, with Jain's index over the sources:

| Change | Result |
|---|---|
| Sources limited by backpressure alone | Index 0.39, median delay 32 s, and 1,042 drops in 70 s. The top floors got up to 100 times as much as the lowest, since they had more buffers to fill |
| A window of 3 messages per source | 0.96, no drops. Oldest-first equalizes delay, so throughput follows the window |
| Shortest paths only | 0.68 in `feed`, 0.70 in `mission` |
| One lateral hop per level when it saves 0.4 s | 0.97 and 0.99, at the same goodput, for 34% and 3% more frames |
| The same when it saves 0.1 s | `mission` goodput fell from 16,700 to 16,300 B/s |
| Adding the expected retransmission time to a packet's age | At 50% loss, 0.89 (one seed) became 0.91 with 0.4 s per hop and 0.93 with 0.8 s (six seeds) |

The wrong guess was that backpressure with oldest-first would be fair by itself. The ground floor
still gets 1.3 times the mean share at 30% loss, and 1.6 times at 50%.

## Bugs found

- A scout's link table evicted the least recently used link even if it had queued packets. Their
  rerouting opened another link, which evicted the next, without end. The random fault test hung on
  its first run. Only idle links are evicted now.
- A notice sent while iterating over a scout's links could evict a link that was still to be
  visited. Found by reading, after the bug above.
