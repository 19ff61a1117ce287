# Offers for distant and flying relays are too old to follow

All figures are simulated. A replay sends the messages of `field` seed 3208, from 85 to 155 s, on the bare mesh with the mission's flights and crashes.
Two seeds of one replay differ by 1 to 2% in bytes, and by more in the tails.

## The problem

A vote from the ground floor needed 7 hops to the top, and took up to 25. A quarter of the votes were dropped, and one shard's first configuration took 23 s.
Consensus across the building was a third of all hops at the peak, on the relays that the feed needs too.

I dumped every relay's offers for one destination. **A neighbour's table was typically 10 to 30 s old, and up to 73 s.** A busy relay is away from its channel for most of the time,
and misses most beacons. The cheapest offer is then the oldest one, from when the destination was still climbing past. Packets followed that trail down and up again.

Old offers also revived dead relays. After 45 s without an advance, any other sequence number counts as newer, and some neighbour's entry still held one. 15% of the relays near a dead one had
a route to it after 40 s. Consensus takes a route as a sign of life, so one shard kept a dead member for 32 s, and others chose dead witnesses.

## Options

"Far" is a consensus message across five floors or more.

| Change | MB | Hops | Far: median, p90, s | Far lost, % |
|---|---|---|---|---|
| None | 25.2 | 72,500 | 3.4, 7.3 | 2.8 |
| A fresh reverse path before offers | 31.6 | 99,100 | 8.7, lost | 21.6 |
| Drop offers whose sequence number lags by 10 | 25.8 | 73,900 | 3.0, 6.4 | 2.8 |
| A scope of 16; of 48 | 24.8; 25.1 | 73,000; 72,400 | 3.2, 6.3; 3.1, 7.5 | 2.2; 4.2 |
| Positions before the reverse path | 25.2 | 73,100 | 3.0, 6.3 | 2.7 |
| And positions before offers, beyond 1.5 ranges | 24.8 | 71,100 | 2.6, 5.4 | 0.6 |
| And reported positions instead of stations | 24.2 | 69,900 | 2.4, 4.5 | 0.3 |
| And one detour only at a relay whose own link to the destination is down | 23.7 | 68,300 | 2.3, 4.0 | 0.6 |
| **And three detours, not six** | **23.0** | **67,000** | **2.1, 3.8** | 0.6 |
| Roofline: true shortest paths, and no packet for a dead relay is forwarded | 22.0 | 63,200 | 1.9, 3.3 | 0.1 |

Offers are used only for a relay that is known to have landed nearby, and at a dead end. Positions for every flying relay took the far p90 from 5.8 to 4.8 s in a second replay.

A route now ends 1.75 grace periods after its last advance, and its offers are erased. Routes to a relay that has been dead for 40 s fell from 15% to under 1%, and routes to live ones from 99.6 to 99.2%.

## What failed

- **Reverse paths.** I expected replies to gain from retracing their requests. But each wandering packet overwrites the path, and the next one follows it, so the error grows.
- **Expiry without erasing the offers** left the 15%.
- **Fetching each table over the link after 10 s** ended the dead routes too, for 4% more bytes.
- **Extrapolating a flying relay's position** toward its station changed nothing measurable.

## Priority does not shorten a round

A short packet waits up to 0.17 s on each busy link, for more data. That looked like half of a hop's 0.35 s.

| Wait of `CONTROL` and `REPLICATION` | MB | Far: median, p90, s |
|---|---|---|
| 0.17 s (kept) | 23.6 | 2.3, 4.2 |
| 0.27 s | 22.7 | 2.5, 4.2 |
| 0.06 s | 24.3 | 2.0, 4.6 |
| None for votes and configurations | 24.0 | 1.9, 4.1 |
| None for any, on the earlier routes | 28.0 against 25.4 | 4.6, 16.1 against 3.4, 7.7 |

These classes already go first in the host's queue and in the transceiver. A hop is slow because its receiver is away, and more frames keep it away for longer.
