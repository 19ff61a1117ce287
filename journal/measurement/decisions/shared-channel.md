# A shared channel with collisions

## Problem

The first `radio.shared_channel` was perfect carrier sense in the driver, with a backoff of up to
2.24 ms. Hidden senders did not collide, and nodes could not choose their medium access. Even so,
`pollard` (seed 1) took 330 s in place of 160 s, with an acknowledgement p99 of 24.6 s against 3.1 s
and 88.6 MB sent against 54.7 MB. Charging every neighbour's budget had been rejected as a radio
without carrier sense, and booking slots in advance because it removes spatial reuse.

Real collisions depend on 0.2 ms, and a node process may be 43 ms late. Lateness must neither invent
nor hide them.

## Options

| Option | Outcome |
|---|---|
| A log of transmissions in shared memory, resolved after a delay | Not built. Receptions can wait, but a carrier sense cannot: a late process's frame appears after its neighbour sensed a clear channel, which invents a collision. A paused process could also hold the lock. The old lock-free channel once gave two senders 108% of its capacity |
| A channel process that follows the wall clock | Not built. Every reply would be late by a process wake-up |
| A channel process that always waits for the nodes | Exact, and a test uses it. One paused or slow node stops all others |
| **It waits until it is 0.2 s behind, and then postpones late frames** | Exact on a host that keeps up; otherwise the rules still hold for the actual air times, and the postponed frames are counted |

Both drivers run one event-driven model of the transceivers. Backoff, carrier sense and the address
filter are in it, as in real radio chips, so they cost no node call and are never late. After a busy
attempt the backoff waits for the sensed frames to end, which bounds the attempts per frame.

## Readings of the rules

- Shadowing can make a radio distance negative, and drones start at one point. With a ratio test,
  two overlapping frames would then both survive, so the distance is at least 1 cm.
- A frame on another channel needs a retune and a turn: 0.4 ms. Returning to listening is free.
- A link that a fault cuts has infinite distance. Otherwise a drone that is out of range would jam.

## Measurements

Pure ALOHA with 50 senders is within 0.006 of G exp(-2G) at G = 0.25, 0.5 and 1.

`benchmarks/shared_channel.py`: 241 static nodes, 20 s (polled: 15 s), one run each, on 32 cores with
a load average of 20 to 50 from other work. Frames per second, `simulate` / `run`; the drivers draw
different random numbers. The unmarked rows precede the faster carrier sense below.

| Access | Received | Collided | Postponed | Speed of `run` |
|---|---|---|---|---|
| ALOHA, 3 Hz per scout | 398 / 392 | 176 / 171 | 0 | 1 |
| CSMA, 10 Hz, final code | 1,122 / 1,130 | 113 / 113 | 0.8 | 1 |
| The same on two cores | 1,122 / 1,121 | 113 / 109 | 8.7 | 0.36, invalid |
| CSMA, 10 Hz, 16 channels | 1,439 / 1,441 | 87 / 93 | 25 | 1 |
| Broadcasts at 0.3 Hz, all at the entrance | 12,744 / 12,656 | 598 / 536 | 4.9 | 0.89 |
| Polled and saturated, 16 channels | 8,931 / 8,900 | 7 / 56 | 135 | 0.33, invalid |

The last row shows the limit: a postponed reply is sent without sensing, into the next poll. With
unbounded waiting and processes that sleep 20 ms at random, every reception of eight CSMA nodes
equals the simulator's to the microsecond.

| Change | Gain |
|---|---|
| Postpone a late frame only if it changes a nearby decision, not after any event of its channel | 18% to 2.8% postponed in the first 50 s of `pollard`, with a backoff added to the planned mesh. The first run was also stalled by other load, so this overstates the gain. Polled: 3.9% to 1.5% |
| After four nodes have sensed a frame, find all in range with one kernel call | `simulate` of CSMA at 10 Hz: speed 1.0 to 1.6 |
| Trust that list if no wall or fault applies | 1.6 to 2.2, at a lower host load |

The channel process is the serial resource. It used 0.75 of a core for 1,240 frames per second on one
contended channel, and about 60 µs for each received broadcast, of which waking the node is half.
Distances of landed nodes are not cached, since one kernel call gives a sender's distance to all
nodes. Wall counts are cached, by positions rounded to 0.125 m.

## Bugs

- Counting the whole time spent behind the clock as a stall drove the polled run's speed to 0.14,
  because the lag drains slowly. Only its growth counts now.
- A node that was paused between a decision to send and its report got on the air just before the
  end of the pause. It failed a test once; such a command now takes the time of the resumption.

## An independent check

Twenty scripted nodes sent about 1,600 random frames on two channels, and a separate script recomputed
every reception and carrier sense from the rules alone. The simulator matched in all 3,298 receptions.
Processes got 6 to 9 receptions too many in each of three runs. The channel had waited for a node only
until it could be on the air, but a node is deaf 0.2 ms earlier, so it kept a frame that ended during
its turn. Waiting for every node at every frame end would serialize the processes, so a frame's end now
waits for its own receivers only. Two further runs matched exactly.
