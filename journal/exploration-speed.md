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
