# A shared channel

## Problem

By default each radio has its own budget, as if every link had its own frequency. Cheap radios share
one. `radio.shared_channel` shows what that costs.

## Options

The first two were rejected by reasoning, and not built.

| Option | Flaw |
|---|---|
| Charge each frame to the budget of every node in range | Senders learn of the load only afterwards, so receivers fall 8 frames behind and drop their own frames. That models a radio without carrier sense |
| Book the next free slot of the neighbourhood in advance | One booking in the future delays all neighbours, and theirs in turn, which removes spatial reuse |
| **Carrier sense with a random backoff of up to 2.24 ms** | Hidden senders do not collide, so it is optimistic |

Real processes keep the channel's state in shared memory, without a lock, since a paused process
could hold one forever. The first version sensed the channel, computed the neighbours and then
marked them. Two saturated senders got 108% of one channel through that window. Sensing again just
before the write brought it within the test's 102%.

## Result

`tilemesh simulate pollard --set radio.shared_channel=true --stop-when-usable`, seed 1, one run, on
code shortly before the `baseline` tag:

| | Own budgets (`run`, slightly later code) | Shared channel |
|---|---|---|
| `time_to_usable_s` | 160 | 330 |
| `ack_latency_s.p99` | 3.1 | 24.6 |
| Bytes sent until the stop | 54.7 MB | 88.6 MB |

The audit was clean. The upper floors were last. The mesh's timeouts and pacing assume an own
budget, and were not tuned for this.
