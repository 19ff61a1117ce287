# A transceiver that runs the exchange

## Problem

Polled access needed node code to answer within 0.25 ms, and frame handling was charged nothing. A
review charged it and found the cliff: at 15,000 operations a frame the `feed` workload kept
13,600 B/s, at 20,000 it had 4,700, and at 25,000 `field-demo` was never usable. No Python host
could drive a real radio that way, no two nodes could be simulated apart, and a second, paced
scheduler served radios without collisions.

## Options

Prototypes, in kB/s on 16 channels / one. The last two are a standalone model without beacons.

| Design | Link | Chain | Feed | 50 hidden senders | Hop p99, s |
|---|---|---|---|---|---|
| Polls (71a136c) | 14.3 / 14.3 | 5.5 / 3.3 | 14.6 / 10.3 | 13.3 / 8.8 | 1.5 |
| Time slots, 20 ms host latency | 9.1 / 9.0 | 3.2 / 1.5 | 7.9 / 6.5 | 1.2 / 1.3 | 3.6 |
| Transceiver, plain CSMA | 11.5 / 11.6 | 3.9 / 2.7 | 11.7 / 11.2 | 0 / 0 | 1.1 |
| Transceiver: bursts, three acknowledgements, adaptive windows, grants from the host | 17.5 / 17.6 | 5.8 / 4.4 | 17.0 / 16.9 | 14.1 / 13.7 | 0.17 |

Slots removed 96% of the missed frames on `field` and gained no time. The model let a host answer at
the instant of an exchange. Ours cannot, so a hop takes 40 ms and not 20.

## What was built

The transceiver does all retransmission, so the link lost its windows, acknowledgements, retry timer
and rate control. Grants moved into the acknowledgement: a sender declares its backlog, and the
answer names its next turn. That needs no host, no clock shared between hosts and no extra frame, and
it paces radios without collisions too, so there is one medium access.

By calculation, at 30% loss a 140-byte frame costs 348, 291 and 294 bytes of air with one, two and
three acknowledgements. So a single frame gets two, and a burst three.

## Steps

`benchmarks/mesh_throughput.py`, one seed of 20 s, in kB/s. "Hidden" is 50 scouts on a circle of
30 m that offer three times the capacity. Rows are cumulative.

| Step | Feed, own budgets | Feed on 16 (Jain) | Hidden on 16 | `requests` p99 on 16, s |
|---|---|---|---|---|
| Turns in acknowledgements; a busy channel grows the window | 13.6 | 14.2 (0.20) | 1.3 | 5.3 |
| Only failures grow it; a radio listens 0.8 times as long as it sends; the receiver counts missing frames into the turn | 14.5 | 14.9 (0.56) | 7.2 | 4.7 |
| The window's limit stays small up to a load of 0.25 (24 relays in the feed) | 12.5 | 16.1 (0.86) | 7.5 | 2.6 |
| 14 generations of a cross-entropy search over 20 parameters | 14.5 | 12.0 (0.97) | 7.8 | 2.2 |
| No acknowledgement while the sender's frames wait in the receiver's backlog | 17.8 | | | |

- **Deafness, not collisions, was the first failure.** A relay with a backlog was away 90% of the
  time, and its senders took that for congestion. The search kept raising the listening ratio, to
  2.7, since each missed frame is wasted air. We took 1.5, because 2.7 caps a relay's sending at 27%.
- **A wrong guess:** the low feed without collisions looked like bad load spreading. Neither a
  smaller quota nor longer turns changed it. It was 9% duplicates: bursts interleave in a receiver's
  backlog, so its acknowledgement left before the burst's last frames had arrived.
- **Backpressure deadlocked a ring** (4.0 kB/s) with the fixed quota of 4.5 kB. A quota of 15% of the
  free memory gives 17.6. The feed keeps the small one, which spreads it over the relays.
- **Hidden senders get half of what the model promised,** and unevenly (Jain 0.3 to 0.6). A newcomer's
  probe destroys one frame of a hidden sender's turn. We accepted that: no mission looks like this.

## The first `field` run

It had 326 acknowledgements at 80 s, against 541 with polls, although radios were only 26% busy.
Frames waited 1.5 s for a slot in the transceiver. The static workloads had hidden this, so we wrote
`launch`: 48 relays and 192 scouts that climb as one pack, with 1,280 requests in 20 s.

| Step | Air, kB/s | Beacons, kB/s | Failed links | Answers that arrived |
|---|---|---|---|---|
| As above | 216 | 77 | 93 | 531 |
| Beacons three times rarer, and tables on a third of the channels | 215 | 14 | 554 | 575 |
| Short beacons every 2.5 s, rarer tables, costlier weak links, a weak link suspended at its first silence, frames ordered by age | 196 | 27 | 148 | 775 |

Rare beacons were a mistake. Each slab adds 15 m, so a climbing link of 25 m breaks at any moment,
and 2,900 frames went to nodes that were out of range. A short beacon is cheap, and the tables are not.
None of six changes to the backoff moved these figures by more than the noise.

## Hops are the lever

A relay that carries 137-byte frames saturates near 20 a second in each direction, with its radio
about half busy: every frame takes 2.3 attempts, since the next relay is itself away 40% of the time.
On `launch` at 850 requests in 20 s, one change at a time, as the mean of two seeds:

| Change | Request mean, s | Air, kB/s |
|---|---|---|
| None | 0.64 | 154 |
| **A weak link costs 4 and not 9 times its squared weakness** | 0.47 | 157 |
| It costs 20 times | 0.90 | 158 |
| Listening ratio 0.8; 2.5 | 0.55; 0.86 | 163; 143 |
| Short frames wait 0.2 to 0.4 s for more data | 0.60, and answers 0.93 from 0.55 | 146 |
| A probe after one failure | 0.56 | 156 |
| A new link costs a whole hop | 0.75 | 160 |
| Wider windows; a lower limit; more credit; shorter deferral; shorter turns | 0.60 to 0.69 | 150 to 160 |

Longer links break twice as often, but a break now costs eight attempts, and a hop costs more. On one
channel, none of 13 such changes moved the delivered requests by more than 12%: the channel carries
about 55 kB/s in that space, and only fewer packets help.

## Sessions

The transceiver acknowledges before the host has checked the tag, so a frame for a restarted node
would vanish. The host therefore tells it which peers have a session, and it rejects the others in
its acknowledgement. The sender then starts a new session at once, and loses nothing.

## Running the earlier designs

[experiments/medium_access.md](../../../experiments/medium_access.md) has the commands.
