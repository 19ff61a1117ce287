# Filling a lossy link

## Problem

At 30% loss, one radio can deliver 31,250 x 0.7 x 242 / 266 = 19,900 B/s of frame bodies. The
tablet's radio bounds the mission, and the relays next to it carry every byte twice. Figures are from
`benchmarks/mesh_throughput.py`, in payload B/s, with 1 to 4 seeds of 40 to 60 s. Differences under
about 2% are noise.

## Header

A data frame has a 2-byte sender, a 1-byte counter, a 1-byte sequence number and a 4-byte tag. The
recipient, the session nonces and the counter's high bits are authenticated but not sent; sending
them would take 13 more bytes, or 5% of the payload. A record header is 1 to 3 bytes, and an envelope
1 byte on a direct link and 3 on the last of several hops. Each further byte saved would gain 0.4%,
so the tag was not shortened. These are calculations, not measurements.

## Acknowledgement rate

| Frames per acknowledgement | 1 | 4 | 8 | 12 | 16 |
|---|---|---|---|---|---|
| `link` | 18,160 | 19,020 | 18,380 | 16,620 | 16,370 |
| `feed` | | 18,300 | 18,490 | 18,760 | |

One fast sender needs frequent acknowledgements, and four slower ones do not. The cause was not air
time: one body that is lost repeatedly holds the window of 48 back. At 50% loss that left `link` at
9,460 of a possible 14,200. So the interval stays at 8, and the sender polls when it nears a stall:

| Poll on every frame | 30% loss | 50% loss |
|---|---|---|
| Never | 18,310 | 9,460 |
| With 12 or more bodies in flight | 18,920 | 10,940 |
| With fewer than 24 window slots free | 19,070 | 12,170 |
| Both (kept; final code) | 19,140 | 13,340 |

## Erasure coding

`experiments/erasure_coding.py` sends each message as a RaptorQ block, under assumptions that favour
coding.

| Mean message size | RaptorQ, 30% | Retransmission, 30% | RaptorQ, 50% | Retransmission, 50% |
|---|---|---|---|---|
| 400 B | 15,360 | 18,960 | 9,500 | 13,080 |
| 750 B | 16,800 | 19,290 | 10,390 | 13,350 |
| 6,000 B | 18,490 | 19,350 | 12,850 | 13,290 |

Rejected. With cheap feedback, selective repeat already sends only what is missing, while a block of
2 to 4 symbols overshoots and leaves frames short. At first RaptorQ won at 50% loss (10,390 against
7,880), which is how the window stall above was found.

## Multicast to two followers

One transmission carries a header and a tag for each link and one shared fragment. Each link
retransmits by itself.

| `followers` | 30% loss | 50% loss |
|---|---|---|
| Two unicasts | 19,120 | 13,520 |
| Shared first transmission | 26,160 | 16,170 |

The first version gained nothing (19,080): once one link ran ahead, the two never held the same
fragment again. The link that is behind now goes first. Payloads under 100 bytes are not shared,
since they travel cheaper with other data.

## Short messages

In the first `pollard` run, headers, acknowledgements and probes were 39% of all bytes that replicas
sent, and the feed reached the tablet at 16,260 B/s. The `mission` case was written to reproduce
that. Each change by itself:

| Change | Goodput | Frames per second | Kept |
|---|---|---|---|
| None | 16,690 | 3,890 | |
| Delay acknowledgements by 0.2 s on busy radios | 17,290 | 3,500 | Yes |
| Hold short bodies for 0.2 s on busy radios | 16,850 | 3,690 | Yes, at 0.25 s |
| Offer the receiver 110% instead of 100% of its radio | 17,180 | 3,870 | Yes |
| Append new records to a body that is known to be lost | 16,760 | 3,820 | No |
| Feed weight 48 instead of 12 | 16,720 | 3,860 | 24 |
| Final code | 17,670 | 3,370 | |

Delaying acknowledgements of urgent messages too raised their 99th percentile on one hop of `chain`
from 0.42 to 0.87 s, so those always poll.

The delays have a cost that the benchmark does not show, since its scouts do not wait for replies.
With an early scout and model, `pollard` (one seed) had acknowledged 13,685 deltas at 240 s with no
delays, 12,860 with delayed acknowledgements and the 110% target, and 10,873 with held bodies too.
Only the first had a usable map by 250 s. With the smaller views of the learned coder, one seed,
250 s:

| Load from which a radio is busy | `time_to_usable_s` | `ack_latency_s` p50, p99 | Frames sent by drones | Bytes sent by replicas |
|---|---|---|---|---|
| Never | 155 | 0.21, 2.5 | 1,084,000 | 54.4 MB |
| 75% | 155 | 0.21, 2.9 | 1,035,000 | 53.0 MB |
| 40% (kept) | 155 | 0.31, 4.1 | 899,000 | 49.4 MB |

40% was kept for its 17% fewer frames, which is host time and headroom. If a mission becomes bound by
round trips again, raise `_BUSY_LOAD` in `pacing.py` first.

## Slow radios

Timers were first fixed for 250 kbit/s. Scaling them with the frame time, at 20 kbit/s and as a share
of the raw bitrate (0.64 is the limit): a feed of 12 replicas went from 0.38 with 12 false link
failures to 0.60 with none, and `hotspot` from 0.08 with 175 to 0.29 with 5.

## Bug found

When a restarted node completed a handshake and its first frame was lost, the peer stayed in the old
session, and nothing repaired that until the link timed out. The first frame of a session now repeats
until it is answered.
