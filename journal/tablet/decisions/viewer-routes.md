# Routes in under a second, and over stairs

## Problem

A route on the full `pollard` map (1.2 million cells) must take under 1 s. A target with no route is the worst
case, since the search then visits everything reachable.

## Decision

One graph serves people and drones. A node is a free cell with enough headroom, and a wide body is a square of
linked nodes, whose largest side per node comes from one dynamic-programming pass. The same sizes give the width
of the passage at each point. A* was not tried, because it does nothing for the worst case.

CPU seconds for a drone's search to three targets on the top floor, each change on top of the last:

| Search | Time |
|---|---|
| Numba Dijkstra with helper functions that take the graph's arrays | 2.0 to 2.2 s |
| Links precomputed as int8, flat indices, no function calls, integer heap keys | 0.33 to 0.62 s |
| Bucket queue in place of the heap | 0.17 to 0.39 s |

The helper functions were marked `inline="always"`, which was expected to make them free. Reference counting of the
arrays is the likely cost, but that was not isolated. Building the graph takes 0.08 s for a drone and 0.3 s for a
person, so it is rebuilt for each request and nothing has to be invalidated.

## Bugs found

- **Width measured on the floor above.** The width search jumped several cells at once, with a height tolerance
  that grew with the distance. Five cells away it accepted the next floor, and a 1 m door measured 3 m. It now
  follows links one cell at a time. A test with a door under a second floor found it.
- **Routes over the corners of holes.** 13 of 120 routes on `pollard` had a point with no true floor within
  0.4 m, and the two points examined were over falls of 3 and 6 m. The check for a neighbouring drop looked at a
  cell's four sides, and missed the overhang at a corner. It now counts the 12 probe lines around the cell. On
  that map three points remained, 0.43 to 0.47 m above the true surface; on another seed there are none.
- **Height of a wide body.** It was that of the corner cell, which on a slope put 53 of 82 routes more than 0.4 m
  above the true surface. With the mean over the body there are none.
- **Skipping a gap at the start.** Every node within 3 m of the entrance was a source, so a route could begin
  beyond a gap. Only the nearest nodes are sources now.
- **No start at all.** In both imported buildings that were tried, no floor could be reached from the entrance in
  a straight line, so no person's route existed. The operator can now move the start.

## What the cell graph left open

Probes often pass through stair treads that no camera saw, and stop at the underside of the flight. Accepting the
highest surface that two of four probes agree on did not shorten a route to floor 11 (365 m before, 379 m after,
together with the stricter drop check). Routes still prefer ramps and fallen slabs to such stairs.

Measured again on `pollard`, seed 3, at commits 39388dc and 6c5acca. The targets are drawn from the free pixels, so
they differ between the two maps:

| Person of 0.5 x 1.5 m, 120 targets | 39388dc | 6c5acca |
|---|---|---|
| Route found | 118 | 111 |
| `target_too_tight`, `no_connection` | 2, 0 | 4, 5 |
| Routes with a point 0.4 to 0.75 m above the true floor | 21 | 4 |

The 21 routes come from two points, 0.45 and 0.46 m above the true surface; 20 of them share the first. No route
passed over a larger fall or hit true surface. The five targets without a connection were not examined.

## From cells to pixels of surface

A route up the stairs of `demo` seed 7 existed at 180 s and was gone at 240 s. `benchmarks/viewer_accuracy.py` now
draws its targets from what a cylinder can walk to in the true building (steps of 0.3 m, slopes of 39 degrees).
Its first version put each target on the floor below it. On seeds 1 to 10 at 300 s, the cell graph reached 87% of
those for a person of 0.5 m and 59% for 1.0 m, with 3% and 0% on the worst floor, and 24 routes passed over a fall.
Targets now belong to the nearest floor level, since the plan shows a hanging panel on the floor that it hangs from.

Sections through the stairs showed a good surface and bad cells. One noisy patch occupies a whole cell, and such
cells accumulate. So a person's node is now a pixel of surface. Each change is on top of the last; the table counts
the 30 floors of seeds 1 to 10 at 300 s with 300 targets each:

| Change | Floors under 95%, 0.5 m | 1.0 m | Worst floor |
|---|---|---|---|
| Pixels, a median filter and a goal within reach (targets on the floor below) | 12 | 17 | 0% |
| Free quarters of occupied cells (targets on the nearest floor, from here on) | 2 | 6 | 0% |
| A round body, drops as a penalty, and 0.25 m added to surface seen only from below | 1 | 2 | 0% |
| A second median pass, no nodes in voids of under one cell, and free quarters in the plan too | 0 | 0 | 96% |

The changes within a row were not measured apart. The one attempt, for the undersides, changed no figure, probably
because Numba does not recompile a cached kernel when a function in another file changes.

- **Round body.** Seed 4's only way in is a diagonal gap of about 1.05 m, where a 1 m square does not fit.
- **Drops.** A hard margin of one pixel cut off 15% of a floor behind a 0.73 m ledge. Without it, 0.1 to 0.4% of the
  reachable nodes have their centre at or past a true edge, so the route avoids such nodes and warns if it cannot.
- **The slit between two flights** is 0.25 m wide, and the map closes its end. 174 of 2,988 routes passed over a
  fall, nearly all there. A margin of 1 m from edges made seed 7 worse (20 to 53 routes): the whole landing became
  costly, so the shortest turn won. A penalty on rough ground took seed 9 from 153 to 0. Seed 7 keeps 23, where a gap
  in the mapped landing leaves little room for the turn.
- **The slit, second attempt** (seeds 11 to 20, maps with retractions; 225 of 5,691 routes over a fall). The map
  shows the slit's last 0.5 m as a level saddle, so it is neither rough nor a drop. Graded penalties in rings around
  drops gave 254, and rings around rough ground about 2,000: both make the saddle the cheapest turn. What worked is
  directional: the side of a flight is continued along its own line, for 1 m. A flat penalty on that line left 211
  falls, because a wide body that cannot avoid it takes the shortest turn. A weight that falls along the line left 210,
  because the ground under a flight made every tread look like a side; with that fixed, one route of 5,692 is left.
  Single pixels
  of a landing also had no floor, where a probe line passed between patches; four level neighbours now bridge them.
- **Stated width.** The largest square at each point does not prove that a body can move between the points. The
  width now comes from a bisection of searches along the route.
- **Squares with a missing link.** The size recurrence checked three of a square's links, which was enough on cells.
  On pixels it let a body straddle a step.

CPU seconds for routes to the top floor of `pollard` seed 3 at 220 s, on a loaded host:

| | First route for a body on a map | Further routes |
|---|---|---|
| Cell graph, rebuilt for each request | 0.33 to 0.58 | 0.30 to 0.39 |
| Pixel graph, cached by map content | 0.71 to 0.90 | 0.27 to 0.44 |
| Filters on rough nodes only, width searches on the route's columns only | 0.54 to 0.66 | 0.25 to 0.31 |

## Two safety tests, restored

The move from cells to pixels had changed two tests of release 84237d2 to fit the new planner. Both are back as they
were, and the planner now passes them.

**A 1 m ledge between two holes** had been refused, and was then routed without a warning: the margin from drops had
become a penalty, and a body in the middle of the ledge paid none. A hard margin was not brought back, since it also
closes every one-sided ledge (15% of a floor, above). Instead a *bridge* is a line of pixels with a drop at both ends.
The map overhangs each edge by up to a pixel, so a mapped 1.0 m may be a true 0.5 m, and a true 1.0 m may be mapped as
1.5 m. Level bridges up to 1.0 m are therefore closed, and all up to 1.5 m are flagged. Stairs are only flagged.

This conflicts with reaching 95% of the truly walkable targets, since the benchmark's cylinder walks any bridge that
is as wide as itself. `field-demo`, four maps, 50 targets a floor, a person of 0.5 m:

| Bridges up to 1.0 m | Targets reached | Worst floor |
|---|---|---|
| Open | 99.7% | 98% |
| Closed | 96.5% | 66%, behind one bridge; the other 11 floors have 95% or more |

A person of 1.0 m lost nothing. Refusal is the default because a fall is worse than a detour. `crosses_bridges`, a
button on the page's "No route" card, gives the flagged route. The small test mission's landing, too, had been reached
only over a bridge: no camera had seen one tread of its stairs. Its page tests now ask for another target.

**All cells around the body are free** had become a Manhattan distance from the true boxes, because a round body on
free quarters of occupied cells can touch an occupied cell's box. Forbidding that would undo what made stairs passable.
A penalty of 20 moves on such positions is enough: the route keeps its torso's box in wholly free cells unless that
costs 5 m of detour for each step, as in a door. The test now asserts both conditions.

## Unseen treads

Exploring scouts climb a stairwell once and look ahead, so they miss treads that the planned flights saw. One missing
pixel closes a flight of 1.5 m to a person of 1.0 m. `field-demo`, 100 targets a floor, each change on top of the last:

| Pixels without surface that get a floor | Seeds | Targets reached, 1.0 m | Worst floor |
|---|---|---|---|
| Amid four level neighbours | 201 to 208 | 91.8% | 3% |
| Amid four neighbours in one plane | 201 to 210 | 99.6% | 98% |
| The same | 231 to 240 | 95.3% | 2% |
| Also a row of one pixel across a rising flight | 231 to 240 | 98.8% | 87% |

The pixel's cell must be occupied. The slit between two flights is also one pixel wide, with different heights on its
sides, so the rule demands that the slope continues beyond the gap. No route passed over a fall in any of these runs.

## Stacked surfaces

A plan has one surface for each position, and a stairwell has three. Two wrong answers came from that.

- A tap in 3D was sent without its height, so a route to an upper landing ended on the one below. The request now
  has `z`, and the target is the highest mapped surface up to 2 m under the tap.
- A hazard took the height of the plan's surface, and a route on the flight above passed through it. The operator
  cannot say which flight is meant, so a hazard covers the whole height of its floor.

A hazard beside the target went unmentioned because the route stopped short of its radius. The target itself now
counts as part of the route.

## The remaining misses

On `field-demo` seeds 911 to 920, a person of 1.0 m reaches at least 97% of the targets on all 30 floors. One of 0.5 m
does worse, with 93% on the worst floor, since its targets lie closer to walls and edges. Of its 37 misses in 3,000, 22
are on unknown pixels, 10 on pixels drawn as holes, and only one has no connection. The worst floor's seven are all
unknown. The planner was left unchanged: reaching them would take a route into unseen space.

On the same maps, 0 to 0.32% of solid deck shows as a hole, 0.11% on average against a target of 0.1%. The seven areas
that were examined are all within 1.5 m of an outer wall.

## False holes, and what still misses

Without the scouts' filter for small holes, two thirds of the false hole pixels disappear (17 instead of 51 on three
replayed flights). It withholds a floor patch in a gap until a ray hits its core, and near outer walls few rays land.
Such a gap cannot be told from a hole by itself, but by its surroundings: around every true hole of 0.5 m, at least 88%
of the deck was mapped on both sides, and around the false ones at most 64%. Patches on the hole's wall do not separate
them, since several true holes had none. So a gap is a hole only if 80% of the deck within 0.5 m was seen from above.
On sixteen stored maps that halved the false pixels, from 0.11 to 0.05%, and no true small hole was lost.

| `field-demo` seeds 1311 to 1320, 170 s | Targets reached | Worst floor | Routes with a defect |
|---|---|---|---|
| Person, 0.5 x 1.5 m | 98.9% | 92% | 2 of 2,966, at a drop |
| Person, 1.0 x 1.8 m | 98.9% | 96% | 0 of 2,967 |
| Drone | 100% | 99% | 1 of 2,999 hit true surface; not examined |

Of their solid deck, 0.04% shows as a hole. On `pollard` at 220 s that is 0.07%, or 0.11% with the dirty sensor (one
run each).

One floor of 30 is again under 95% for a person of 0.5 m: 92 of 100 targets, and 96% of 600. About
2% of a ground floor's walkable area is unknown, in corners and at the foot of slopes, and a quarter to two fifths of
its level part was hit by no ray. With 100 targets, such a floor now and then falls below 95%.

Two routes on seed 1312 pass exactly over the corner of a hole, between it and a column, where the map overhangs by two
pixels. They are flagged. A tenfold penalty for ledges did not change them.
