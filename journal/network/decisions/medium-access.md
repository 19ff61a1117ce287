# Medium access on shared channels

## Problem

Frames collide, a radio hears one channel, and 30% of frames are lost anyway, so a missing
acknowledgement says little about congestion. Clocks may be skewed, which ruled out a slot schedule.
Each node listens on the channel that its id gives, so no channel has to be learned.

## Roofline

By calculation: a full frame takes 8.5 ms and a turnaround 0.2 ms, so one radio delivers at most
0.7 x 240 B / 8.7 ms = 19,300 B/s, and a relay half of that. On one channel a chain gets a third
at best. A 60-byte message and its acknowledgement take two attempts and about 8 ms: 7,500 B/s.

## The two designs

CSMA, with exponential backoff and the receivers' rate limits, is `experiments/csma_access.py`. It got
much less tuning than polling. Both ran `benchmarks/mesh_throughput.py`, one seed of 20 or 30 s, in B/s.
A load is the offered payload in bit rates; about 0.5 saturates.

| Case | CSMA, 16 | **Polled, 16** | CSMA, 1 | **Polled, 1** |
|---|---|---|---|---|
| `link` | 13,300 | 12,500 | 13,500 | 13,300 |
| `chain` | 2,400 | 5,700 | 2,800 | 3,000 |
| `feed` (Jain's index) | 9,000 (0.51) | 14,700 (0.97) | 9,400 (0.10) | 10,400 (0.20) |
| 50 senders, load 0.3 | 6,900 | 9,400 | 8,900 | 9,200 |
| load 0.6 | | 14,400 | | 12,200 |
| load 1.5 | 8,000 | 13,800 | 10,200 | 12,200 |
| 50 partly hidden senders, load 0.3 | 700 | 6,900 | 1,200 | 7,500 |
| load 0.6 | | 9,500 | | 8,200 |
| load 1.5 | 600 | 13,200 | 1,800 | 8,900 |

Polling levels off under overload. Its links still fail there, up to 170 times in 30 s with hidden senders.

## Steps

The first CSMA sent acknowledgements to the sender's own channel, where a busy sender never is:
`chain` reached 1,500 B/s. On 16 channels the enemy is this deafness, not collisions.

The `requests` case on 16 channels, one seed. Differences under about 3% are noise.

| Change | Air, kB/s | Frames missed | Request p99, s |
|---|---|---|---|
| CSMA | 386 | 42% | 12.0 |
| Polls | 266 | 36% | 5.4 |
| and a sender waits 1 ms for the answer | 252 | 32% | 5.3 |
| and a scout waits on the relay's channel | 227 | 21% | 3.6 |
| That, with long waits after a failed poll | 213 | 19% | 2.9 |
| That, with one carrier sense on another's channel | 221 | 18% | 3.6 |
| Both | 214 to 218 | 17% | 2.9 to 3.2 |
| and sensing the own channel before leaving it | 213 | 16% | 3.0 |
| and any single frame is sent without a poll | 203 | 15% | 2.2 |

Sending full frames to a peer that was just heard gained nothing. The second and third rows are
pessimistic: the testbed ended an aborted backoff before it delivered the frame that aborted it.

## Bugs found

- Each repeated demand postponed its own acknowledgement, until the link failed.
- A link checked its timeout only when its retry timer fired, and faster demands kept postponing that.
  One link sent 3,787 demands to a peer that had forgotten it. The random fault test found it.
- Waiting for other nodes' channels counted as load, so idle scouts reported 50%.

## Open

Missions are far below the roofline, because their frames are short. Before the last two fixes,
planned `pollard` on 16 channels sent 83 MB in 200 s, 61 bytes of payload per data frame, and was not
usable. On one channel, the handshakes of all shards at the entrance saturate the air, and routes
then go stale. Fewer and longer messages in flight are the next thing to try, and then listening
schedules that neighbours learn from each other.
