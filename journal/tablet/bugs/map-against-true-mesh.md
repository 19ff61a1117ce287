# No test compared plans and routes with varied true buildings

Plans had been tuned on one generator, whose decks are level, parallel to the grid and 0.3 m thick. An independent test
of the map built ordinary halls instead, and got unsafe answers in most of them.

`testbed/hazard_buildings.py` draws halls with shafts, trenches, a dock, a kerb, a rail, a beam, a low slab, a sloping
deck, split levels or a roof deck, at random sizes, angles and offsets. `testbed/map_safety.py` casts rays into the true
mesh from every walkable pixel and along random routes, at three mission times. `tests/viewer/navigation/test_seeded_buildings.py` flies
four, and `python -m benchmarks.map_safety DIR` a hundred.

## Result

The rules were tuned on seeds 0 to 15 and 1000 to 1099. These are seeds 2000 to 2099, summed over 20 s, 40 s and the end.
Both columns read the same flights, with the [corrected floor levels](decks-on-no-plan.md), so only the viewer differs.

| | Before | After |
|---|---|---|
| Walkable pixels | 1,612,992 | 1,462,157 |
| Over a drop | 4,872 | 60 |
| Beside an unmarked drop | 29,170 | 616 |
| Headroom overstated by over 0.15 m | 52,020 | 1,223 |
| A step of over 0.15 m between free pixels of the ROS map | 5,784 | 110 |
| Routes found, of 18,000 | 12,065 | 11,850 |
| Over a drop | 32 | 5 |
| Within 0.375 m of a drop, with no warning | 308 | 12 |
| Width overstated by over 0.25 m | 133 | 5 |
| Headroom overstated | 14 | 0 |
| Through true surface | 0 | 1, at 20 s; not examined |

False alarms on the final maps:

| | Before | After |
|---|---|---|
| No route, of 6,000 | 111 | 173 |
| A warning with no drop within 1 m | 0 | 47 |
| True floor, 0.75 m clear of drops, that is red | 0.07% | 0.21% |
| Such floor that is walkable on no plan | 1.0% | 2.2% |
| Flat pixels that the ROS map blocks | 0 | 851 |

Eleven buildings have a walkable
pixel over a drop at some time, and four at the end. Two of them hold all five routes over a drop.

## Mistakes in the check

A pixel whose centre is a few centimetres inside a wall was first counted as over a drop, since a ray inside the wall
passes the slab. Such pixels are left out. The quick test allows a small share of wrong pixels and no wrong route.

## After the fixes of rails, overhung holes and low obstacles

These were tuned on seeds 3000 to 3047. Both columns read the same flights of seeds 4000 to 4099.

| Summed over the three times | Before | After |
|---|---|---|
| Walkable pixels | 1,402,255 | 1,391,996 |
| Over a drop | 33 | 9 |
| Beside an unmarked drop | 563 | 474 |
| Headroom overstated | 1,323 | 308 |
| A step between free pixels of the ROS map | 101 | 36 |
| Routes found, of 18,000 | 11,514 | 11,430 |
| Over a drop | 3 | 0 |
| Beside one, with no warning | 6 | 3 |
| Width, and headroom, overstated | 8, 1 | 8, 1 |

| False alarms on the final maps | Before | After |
|---|---|---|
| No route, of 6,000 | 175 | 225 |
| A warning with no drop within 1 m | 50 | 62 |
| True floor that is red | 0.22% | 0.21% |
| True floor that is walkable on no plan | 2.3% | 2.7% |
| Flat pixels that the ROS map blocks | 643 | 679 |

Three plans each lost about 200 pixels, mostly of slope, for a cause that was not traced.

## After the fixes of decks, low rails and edges

Both columns read the same flights of seeds 5000 to 5039, on which the rules were also checked.

| Summed over the three times | Before | After |
|---|---|---|
| Walkable pixels | 552,606 | 552,189 |
| Over a drop | 4 | 2 |
| Beside an unmarked drop | 171 | 164 |
| Headroom overstated | 92 | 65 |
| A step between free pixels of the ROS map | 11 | 5 |
| Routes found, of 7,200 | 4,496 | 4,496 |
| Beside a drop, with no warning | 23 | 1 |
| A warning with no drop within 1 m | 106 | 108 |
| True floor that is red at the end, of 172,858 points | 350 | 350 |
| That is walkable on no plan | 5,688 | 5,722 |

## A hundred further buildings, at 35c3ee2

Seeds 6000 to 6099, on which nothing was tuned. There is no earlier count for them.

| Summed over the three times | Count |
|---|---|
| Walkable pixels | 1,418,832 |
| Over a drop | 5 |
| Beside an unmarked drop | 420 |
| Headroom overstated | 233 |
| A step between free pixels of the ROS map | 17 |
| Routes found, of 18,000 | 11,423 |
| Over a drop, through a surface, or with overstated headroom | 0 |
| Beside a drop, with no warning | 1 |
| Width overstated | 16 |

On the final maps, 217 of 6,000 targets have no route, 43 routes warn with no drop within 1 m, and 0.17% of true floor is red. The 13 overstated widths there
are all within two points of a route's end. They state 2 to 3 m, where the shortest chord through that point is 1.7 to 2.7 m, as it would be across a corner.

## The last pixel before a gap

Early in a flight, 2% of the walkable pixels of a sloping deck lay beside a drop that was still drawn as unknown, because its side had not reached the tablet. The surface overhangs an edge by up to a pixel,
and the plan removed that pixel only at known drops. It now does so at every gap of 2 x 2 pixels, unless a scout has verified the pixel. Six planned flights:

| Rule | Beside an unmarked drop at 20 s; at the end | Over a drop | True floor on no plan at the end, of 25,902 |
|---|---|---|---|
| Before | 379; 266 | 25; 10 | 190 |
| **Gaps of 2 x 2 pixels** | 93; 21 | 9; 0 | 205 |
| Gaps of any three pixels | 55; 12 | 2; 0 | 213 |

The second rule also widens the strips that rays miss along walls, and was not kept. Routes have their own graph, which is unchanged.

**Routes over a drop** were traced in three exploring flights, with 1, 4 and 10 such routes. Each crossed a hole or a grating of which the plan had no sign and no scout had sent a verdict, on a stretch that the card
calls unverified. No rule of the tablet can find those. Of 23 buildings, two had such routes at 70 s, and none at the end.
