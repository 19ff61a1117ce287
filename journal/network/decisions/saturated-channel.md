# `field` on one channel

All figures are simulated, one run each, on seed 9704 unless stated. The earlier code is b1228634. A replay sends a mission's messages on the bare mesh, as
`benchmarks/air_replay.py` does. These came from a prototype that also traced each hop's message type, and replayed the broadcasts.

## Where the air goes

A **domain** is a relay and all radios in its range. The table has what they send, in per cent of one channel, for the busiest relay. Senders that cannot hear each
other overlap, so the sum exceeds 100.

| Before | The climbing crowd, 30 to 70 s | A relay on floor 2, 150 to 180 s |
|---|---|---|
| Radios | 148 | 40 |
| Beacons | 6 | 2 |
| Other broadcasts | 4 | 4 |
| Link acknowledgements and probes | 26 | 20 |
| Retries that 30% loss forces, at 0.57 of the first attempts | 18 | 26 |
| Retries after collisions, or to a peer that has left | 104 | 42 |
| First attempts | 32 | 45 |
| of which delivered: log entries, writes and views | 0 | 16 |
| reads and redirects | 0 | 5 |
| other consensus and registers | 3 | 7 |
| positions and gossip | 1 | 1 |
| the rest: headers, handshakes, confirmations and frames that never arrived | 28 | 16 |
| **All** | **189** | **139** |
| The whole building, kB/s | 89 | 183 |

In the crowd, a delivered hop cost about 830 bytes of air. Of its 87 kB/s in a replay, 26 were handshakes, 20 frames for peers out of range, and 7 confirmations.
A scout opened a link to each relay that it passed. Its hello waited 5 to 15 s in backoff, by when the relay was floors away, and a busy channel let
a link fail only after up to 192 attempts.

Later, the links' lengths decide. A sender senses every radio that can destroy a frame on a link of up to 40 / 2.26 = 18 m:

| Radio distance, m | Under 20 | 20 to 25 | 25 to 30 | 30 to 35 | 35 to 40 |
|---|---|---|---|---|---|
| Attempts per delivery, at the mission's load | 1.5 | 2.1 | 3.2 | 5.3 | 14 |
| At 40% of it | 1.6 | 1.8 | 2.3 | 3.1 | 4.9 |
| On 16 channels | 1.5 | 1.6 | 1.8 | 2.0 | 2.4 |

Stations on one floor are 26 m apart, and each destroyed relay forces such a link.

## The roofline

The building holds about six domains, so it carries about 185 kB/s. By estimate, a usable map needs 8 MB of payload, counted once a hop: 1 MB of deltas over 4.3 hops
with their copies, 0.8 MB of reads, and 0.45 MB of views over 6 hops. At 1.9 bytes of air for each, without a collision or any control traffic, that is 82 s. The
domain of floors 1 to 3 also carries all views three times, so it needs about 130 s. Writes start at 70 s, and the top floor is seen at 150 s. **The limit is about 220 s.**

## The design

The signal is `Mesh.get_saturation()`, from the share of carrier senses that find the channel busy. A scout that holds back senses little, so relays put their share into two
unused bits of each beacon. [The manual](../../../docs/network.md#a-saturated-channel) lists what follows from it.

Rows are cumulative, and also have the other changes of their day. The mean is that of the floors' recall.

| Code | Mean at 220 s | At 420 s | Usable |
|---|---|---|---|
| Before | 14% | 28% | Not by 1,200 s |
| Links on demand, earlier link failures, costlier long links, writes at 90 m² s per kB | 31% | | Stopped at 240 s |
| Later timeouts of consensus, rarer gossip and swaths, a price of 120 | 33% | | Stopped at 310 s. Seven upper shards had not started at 208 s |
| Messages live for 30 s; windows of 70 frames, not 220 (a50c348e) | 31% | 55% | Not by 1,200 s, with three floors under 90% |
| A price of 300, and half that at low memory, not a quarter | 34% | 72% | 760 s |
| **Live witnesses move later, views cost more and do not expire in queues** | 44% | 80% | **715 s,** and 1,015 s on seed 9711 |

The last row's runs were valid with clean audits, and sent 101 and 151 MB. They ended 31 s after the map was usable, with no drain. The tablet then had 96.5 and 95.7% of what the scouts
had seen, which fails the no-loss limit of 97%. Whether a longer run reaches it is not measured. An acknowledgement took 306 and 771 s at the p99. Seed 9711 was not tuned on.

**On two new seeds at 8da9578e, 8801 was usable at 565 s, and 8802 not by 1,200 s.** There floors 6 to 8 had 65 to 79%, and five shards withheld their acknowledgements at the end, since their copies had
not spread over floors. I did not trace why; the later moves of members on a saturated channel are a suspect. So the brief's 20 minutes do not hold for every seed, and the target of 600 s is missed.


## What failed

- **The signal on 16 channels.** It was 0 in a replay of `field`, so I first applied it everywhere. In missions with faults or a radio time it was about 1 on a third to two thirds of the nodes, and
  would have delayed their writes and repairs. Sessions carry the long frames there, so it is now 0 with several channels.
- **Longer waits for small gains** (up to 100 s per unit of saturation, not 30, at a price of 250): 975 s on seed 9711, but on 9704 the top two floors had 48 and 17% at 1,120 s. I did not trace that.
  With the earlier windows of 220 frames as well, seed 9704 had a mean of 72% at 460 s, and no later figure.
- **A low price with long lifetimes** (a50c348e) was a collapse of its own. In a similar run, relayed messages were 7 to 10 s old, and views expired behind the weakest link.
- **The mean of all beacons.** A tablet sends too little to sense the load, and lowered its neighbours' signal by a third.
- **Steeper costs of long links** (from 0.4 of the reach, up to six hops): 12% of a replay's messages late or lost in place of 7%, and 3.4 times the detours. With no such cost it was 7% too,
  and 38% of the views in place of 29%. Routes are already within 18% of the cheapest ones.
- **Other backoff for frames with priority** (a share of 0.02 or 0.3 of the window; a least window of 5 frames): 11, 13 and 11% late or lost, against 11, 7 and 11%.
- **Priority for all of a relay's frames, and new routes for what waits on a silent link:** 4.7% and 7.0% late or lost between relays, against 4.2% without either.
  They are `experiments/saturated_link_rerouting.patch`, which applies to 9445d217.
- **On paper:** short links that ignore the carrier gain nothing, since ALOHA on a column of relays carries as much as carrier sense does. A long idle time before each frame would protect weak links, but
  doubles the cost of a short frame.

## What stands in the way

- The transceiver's backoff holds the sensed load near 0.6 whenever anything waits. So the signal does not say by how much the demand is too high, and it stays at 10 for minutes.
- A quarter of the frames use links over 25 m, and take half of the attempts. Scouts that relay across them, or time slots by floor, would end that. Neither is built.
- A first configuration still crosses the building, to 13 voters and invited witnesses, at four hops each.
- One route to a dead relay still lasts up to 42 s. I did not change that.
