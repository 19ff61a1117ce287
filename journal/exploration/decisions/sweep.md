# A first pass over open floors

With [passages](passages.md), a floor of `field` still took 720 to 740 scout-seconds, and the last floor ended 18 s or more after the floors' mean. The method and the noise are as in that entry.

## Why

- A sector's flags say that nothing is left in it. That takes several views, and the flags then travel through a relay every 9 to 16 s. So neighbours saw each other's area as unknown.
- A lost scout's area stayed claimed until 35 s after its planned arrival.
- Scouts looked behind cars while areas of 250 m2 next to them were untouched.

## The roofline

Straight lanes, flown without collisions on two floors of seed 1. A usable map needs 0.90 of the surface and 0.85 of the detail.

| Spacing, m | Scout-seconds | Surface | Detail |
|---|---|---|---|
| 10.7 | 351 | 0.88 to 0.89 | 0.75 to 0.81 |
| 9.1 | 410 | 0.91 to 0.92 | 0.81 to 0.84 |
| 8.0 | 468 | 0.91 to 0.92 | 0.84 to 0.85 |
| 7.1 | 527 | 0.93 to 0.95 | 0.85 to 0.90 |

So a floor needs about 500 scout-seconds, before any flight to a lane's start. The bounds of 103 to 121 s, which assumed lanes of 8 to 11.7 m, were too low. Lanes were not built: they
could not beat 560 by much, and they break when a scout is lost.

## Options

Scouts start where and when they had reached their floors in one recorded flight of seeds 2 and 3, so that only the survey differs.

| Policy | Floors' mean, s | Last floor, s | Scout-seconds per floor |
|---|---|---|---|
| The survey alone | 145, 159 | 163, over 180 | 720, 744 |
| The same, with one ideal sector table | 140, 147 | 153, 166 | 646, 626 |
| The ideal table, and claims of 8 s | 140, 148 | 156, 170 | 655, 634 |
| Swaths broadcast every 4 s, and flights to the best gap | 138, 146 | 150, 160 | 631, 624 |
| The same, with wider swaths | 139, 147 | 154, 162 | 656, 634 |
| The same, preferring distant views | 139, 147 | 151, 160 | 639, 647 |
| **Hysteresis between views and gaps, a claim on the view, and gaps up to 36 m** | **135, 142** | **148, 157** | **591, 571** |

Broadcasting every 2 s instead of 5 s, together with quicker passages, gained another 2.6 s in the mean of four whole flights. All scouts listen on one channel, so the swaths cost 0.3 MB.
Halving the gossip of flags during the sweep saved as much. An earlier prototype broadcast the flags themselves, for 3 MB.

## Mapping on the way

A scout crosses 180 m2 of each floor that it passes, so we expected much from counting those frames as coverage. One run gained 13 s, but that was a comparison with another starting
state. In equal flights of seeds 1 to 3 the gain is within the noise, since the crossings leave patches that cost nearly as much to sweep as the whole. It would add writers to every tile, and was dropped.

| Floors mapped before the own | Floors' mean, s | Last floor, s |
|---|---|---|
| **0** | 137, 132, 133 | 153, 145, 141 |
| 1 | 137, 131, 135 | 149, 140, 145 |
| 2 | 135, 131, 132 | 151, 139, 142 |

## Result

| Ideal mesh: surveyed, s (floors' mean) | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| Before | 179 (162) | 170 (159) | 171 (159) | over 185 |
| Passages alone | 157 (143) | | | |
| The sweep alone | | 162 (144) | 162 (145) | |
| Both | 156 (135) | 138 (128) | 142 (135) | 154 (133) |

The new seeds 5 to 7 took 158, 153 and 134 s. Broadcasts and gossip together cost 1.5 MB of air, as the gossip alone did before. `field-1000` took 255 s on seed 1, and `field` with
`collapse = 0` 247 s on seed 21, where it had taken about 290 s.

| Whole missions of `field` | Seed 3101 | Seed 3102 | Seed 3103 | Seed 3104 |
|---|---|---|---|---|
| Explored before, s | 179 | 166 | 183 | 178 |
| Explored, s | 148 | 132 | 151 | 136 |
| Last replica landed before, s | 184 | 140 | 230 | 134 |
| Last replica landed, s | 140 | 116 | 148 | 114 |
| Usable before, s | 205 | 185 | 225 | 195 |
| Usable, s | 195 | 170 | over 225 | 165 |

These are single runs, and the links and the feed changed in between too. None of the 960 drones collided. In the two slow seeds, the last shard first committed 36 and 68 s after the last landing.

## What remains

A mean scout waits 36 s for its launch, flies 61 s to its floor and sweeps for 37 s. The sweep is within 15% of the lanes. The flight could be 15 s shorter if every opening were known.
The top floor ends 7 to 23 s after the mean, as late as its [leaders](passages.md#what-did-not-speed-up-the-leaders) are.

`field-demo` is explored at 37 to 45 s on seeds 1 to 8, as early as its planned flight or up to 6 s later. It is usable at 45 to 65 s. The slow seeds still have evidence in flight when
the scenario crashes a leader at 45 s.
