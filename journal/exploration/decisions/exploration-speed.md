# The speed of exploration, and its gossip

The targets were 150 s on `field` and 220 s with `collapse = 0`. Neither was reached. Figures are from
`benchmarks/exploration.py`, on the tuning seeds 1 to 4. Repeats of a seed differ by up to 15 s.

## Roofline on `field`

| Part | Bound | Measured |
|---|---|---|
| The first scout launches, after the replicas | 12 s | 12 s |
| Climb of 33 m. A level camera sees the way up to 0.57 m/s | 66 to 78 s with the horizontal distance | 0.37 to 0.4 m/s through holes, 0.27 m/s with the search for them |
| Way to the top floor | 55 m | 120 m, arriving at 112 to 175 s |
| Survey of the top floor | 20 to 25 s | |
| Explored | 105 to 115 s | 172 s, or 1.55 times the bound (184 s at 71a136c). 175 s on the new seeds 11 to 15 |

The planned flight, which knows the holes, needs 128 s. Stairs cost 12.5 s per floor (16 to 20 s before).

| Option | Effect |
|---|---|
| No mapping of others' floors in transit, and more scouts for higher floors (kept) | Most of the gain |
| A new plan every 0.9 s in transit (kept) | -5 s |
| An expected detour to a hole of 6 instead of 20 (kept) | -5 s |
| Looking ahead in transit instead of turning | +7 to 10 s |
| Higher waypoints; a looser rule for closed slabs; still more scouts for the top floor | None |
| Gossip in transit, or twice as often | None. Three times as often saves 7 of 70 s in a small building |

## Gossip

With little gossip, scouts believed 264 sectors to be unfinished when 30 were, and flew to them. Pages
of all flags are too dear for that, so one deflated bit per finished sector carries it, and only one
page travels per message. Scouts are silent in transit unless openings are rare. That cut `field` from
8,200 messages and 4.1 MB of air in 200 s to about 3,600 and 1.4 MB in 178 s, by the benchmark's
estimate of a hop's cost. It is 2.1 MB by 215 s, since scouts still fly then.

With `collapse = 0`, gossip every 6 s gave 271 s for 9.7 MB, and the ordinary rate, which was kept,
287 s for 5.4 MB. A further bit for each mostly explored page, with longer claims on other floors,
changed neither scenario and was dropped.

## Hotspot scouts

First goals were planned for all scouts, although hotspot scouts fly fixed routes. They have the highest
ids, and so the nearest goals: with 36 of them in a tower of 16 floors, every steered scout flew to the
top four floors, and the lowest were unexplored at 330 s. The plan now says how many there are.

## A second attempt on the climb

No option below shortened the exploration of `field`. Between stalls, drones climb at about 0.4 m/s.
The camera's cone, less the clearance, allows about 0.45 m/s on the short runs inside a hole (an
estimate). The slow drones lose 15 to 40 s at a time below a ceiling without openings. Those whose goal
is above the entrance are slowest, since they circle below it: in one whole mission, the relays of
floor 9 landed at 90 and 100 s on the far side, and at 144 and 150 s on the near side.

The tables give the flight from launch to the first goal, on seeds 1 to 4 and without a radio. The
standard error of a mean is about 2.5 s.

| Option, for the 20 farthest drones | Mean, s | p90, s |
|---|---|---|
| Reference | 124 | 156 |
| The steepest waypoint that is seen to be free | 126 | 159 |
| A new plan for every frame | 122 | 146 |
| Seven other sets of transit weights | 124 to 131 | 147 to 162 |
| One sector table for the first 64 drones, as ideal gossip would give | 120 | 139 |

| Option, for drones with goals all over the top | Mean, s | p90, s |
|---|---|---|
| Reference | 133 | 174 |
| A reward for keeping the heading | 132 | 169 |
| A cheaper search for openings | 132 | 165 |
| `reversal` 0.5 instead of 0.2 | 129 | 159 |
| Detour: head for the far side of the box while the goal is more than half as high as it is distant | 128 | 153 |
| The last two together | 125 | 149 |

| Whole swarm, means of seeds 1 to 4 | Explored, s | Last relay landed by 185 s, s |
|---|---|---|
| Reference | 171 | 173 |
| The detour and `reversal` 0.5 | 171 | 152 |
| The same, with more scouts for high floors | At least 175 | 151 |
| The same, with weaker claims | 169 | 151 |

With `collapse = 0`, the pair changed nothing (289 s either way, seeds 21 to 24). `reversal` 0.5 was
dropped: in the winding corridor's test, the swarm no longer came to rest within 200 s.
The detour alone was dropped too, since its gain did not hold on the new seeds 31 to 38. There, `field`
was explored in 175 s instead of 172 s, and the last relay landed at 173 s instead of 160 s (means).

Passing on flown ways was not built. Ideal gossip of openings gains only 4 s, so followers would have
to fly through space that they have not seen, where drift causes collisions. They also cannot pass
the first drone, which needs about 90 s, and must then spread from one point. We estimate a gain of 15 s.

## Times and collisions by building

`python -m benchmarks.exploration SCENARIO --seeds ...` flies the real navigation, sensor and airframe
on an ideal mesh. Times are medians, in mission seconds until every floor's surface and detail are seen.

| Building | Seeds | Explored | Planned flight | Collisions |
|---|---|---|---|---|
| `field` | 11 to 15 | 175 | 128 | 1 of 1,200 |
| `field`, `building.collapse=0`, with an experimental contact search | 21 to 24 | 290 | | 4 of 960 |
| `office`: corridors, closed rooms, a basement and terrain, at any angle | 201 to 208 | 118 | 60 | 3 of 149 |
| `windows`: the same, with open windows | 201 to 208 | 141 | 60 | 1 of 149 |
| `home` | 201 to 208 | 71 | 35 | 2 of 80 |
| `corridor`: winding, with walls that block the radio | 201 to 208 | 57 | 47 | 1 of 98 |
| `railing`, `rebar`, `cables`: halls with 15 mm obstacles | 201 to 208 | | | 1 of 240 |
