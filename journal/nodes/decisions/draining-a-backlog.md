# A backlog of 1.5 MB, drained in 90 s: neither is reached

All figures are simulated, one run each. Nothing of this entry is in the code.

## How much a scout can hold

One scout flew three floors of 64 x 64 m at 3 m/s with `send_redundant`, and was out of range for 300 s. It shed no sample, and its memory was full:

| Part, at the return | kB |
|---|---|
| Packed samples of 349 tiles, which is `backlog_bytes` | 884 |
| The rays that crossed those tiles | 285 |
| The tiles' entries | 163 |
| Working memory, the margin for frames, and the reserve for the return | 400 |
| Localization and the mesh | 216 |
| The least cache of mapped tiles | 80 |

So 1.33 MB was unsent evidence, and **the ceiling is about 1.4 MB of the 2 MiB.** Alone on the radios, it was drained within 60 s, as 43 kB of deltas.

The scouts of `pollard-dropout` patrol about 130 tiles each and peak at 0.43 to 0.64 MB, which they reach in the first 40 s. Faster flight would fill them, but would also map the building sooner, so it is not only harder.
Keeping the samples unpacked would show a larger number for the same evidence. The scenario is unchanged.

## The roofline of the drain

`pollard-dropout`, seed 9703, at b1228634. The run was valid, with hot radios at 84% and a refused base of 935 versions. The map was usable 50 s after the return.

| After the return, s | 0 | 30 | 60 | 90 | 120 | 160 |
|---|---|---|---|---|---|---|
| Backlogs, MB | 20.9 | 10.7 | 4.2 | 1.9 | 0.64 | 0.08 |
| Scouts that have one | 40 | 40 | 40 | 30 | 22 | 5 |

Merged, rebased and coded, the 20.9 MB are **5,337 deltas of 466 kB in all**, after 106 refusals. The 1,900 of the scouts' own floors were nearly all acknowledged in 60 s.
The tail is 2,050 deltas for floors 0 to 4, which the scouts saw on their way up. They must cross the relays at the hot landing.

A write needs about 300 bytes on each hop for its request, base, delta and outcome, and twice that with losses and headers. A relay receives and sends each, so those deltas take 2.5 MB of radio time, or 80 s of one idle radio.
Four relays on a floor could do it in 20 s. But the two at the landing are at 95 to 100% with the hot shards' work, and the routes stay on them.

## Attempts

A smaller mission has `building.depth_m = 32`, 125 drones, and 22 scouts out of range from 75 to 125 s. Each variant continues one forked process image from 124 s.

| Backlogs in kB, of 9,480, after | 35 s | 65 s | 85 s |
|---|---|---|---|
| No change | 3,635 | 1,459 | 611 |
| The class of fresh deltas, with weight 6 instead of 1.5, and a window of 40 | 3,559 | 1,702 | |
| That, and standbys copy in the lowest class | 3,070 | 1,367 | |
| Only a longest timeout of 30 s instead of 12 s | 3,354 | 1,298 | 459 |

The second and third are [a patch](../../../experiments/backlog_traffic_class.patch). They were stopped at 75 s, since their backlogs had stopped falling.

**What stands in the way is one relay.** Three shards' routes led through a hot leader at 99% of its radio, while the other relay of that floor was at 57 to 76%. Relayed backlog waited there for 9 to 14 s, about as long as a scout's timeout,
so scouts sent one probe at a time and tried the other members, through the same relay. A higher class only moved that queue: deltas then waited 3 to 10 s.

Load chooses only among equally long paths. In `tests/network/test_full_relay.py`, a backlog gets 1.8 kB/s through a full relay, beside an idle path of one more hop. Untried: a load penalty of more than one hop.
