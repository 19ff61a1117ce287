# One flight planner for every building

## Problem

The flight plan is part of the test: it fixes the reference surface and the flight bound, so it
had to be right before the baseline. It must be collision-free in any triangle soup, see at least
90% of the visible surface, and cost little, since a fault search builds thousands of tiny worlds.

## Design

| Stage | Choice | Why |
|---|---|---|
| Free space | Exact point-triangle distances, truncated, on a voxel grid | Needs no inside test, so winding and holes do not matter |
| Safety | A voxel is free at a distance of sqrt(r² + 3h²/4), for radius r and voxel size h | The least that keeps every step between neighbours clear: 0.26 m. Requiring the whole voxel to be clear needs 0.37 m, and closes doors of 0.8 m |
| Routes | Two passes of Dial's algorithm: from the entrance, and from all viewpoints at once | The second gives a connected roadmap with its paths, in place of one search for each of 3,300 legs |
| Viewpoints | A lattice per floor, then a greedy set cover of the surface that it misses | See below |
| Areas | One tour per floor (2-opt and Or-opt), cut by bisection on the finish time | Balanced to within one leg |
| Stations | Equal-area bisection of each floor, then a check of coverage and of every single loss | Equal floors get equal cells, so vertical stacks need no rule of their own |

Rejected on paper, not built: compact areas by k-medoids with feedback weights. With a 6 m sensor,
a straight 90 m path sees about 1,080 m² and the same path folded into a square about 960 m², so
compactness hardly changes how many scouts write to a tile. Also a set cover over all candidates at
full range, at an estimated 12 million rays for `pollard`.

## Viewpoints: what each part gains

Coverage is the share of the surface visible from flyable space that the first sweep sees, by an
independent ray cast at half the sensor's resolution. Both buildings have 24 drones.

| Variant | `demo` coverage (worst floor) | Last sweep ends | Duplex coverage (worst floor) | Last sweep ends |
|---|---|---|---|---|
| **Lattice at 2/3 of the range, set cover down to 4 targets** | 0.989 (0.984) | 63 s | 0.979 (0.977) | 48 s |
| Lattice alone | 0.964 (0.943) | 56 s | 0.883 (0.865) | 45 s |
| Set cover down to 1 target | 0.991 (0.988) | 64 s | 0.984 (0.979) | 52 s |
| Lattice at the full range | 0.985 (0.979) | 56 s | 0.982 (0.981) | 48 s |
| Lattice at half the range | 0.988 (0.979) | 71 s | 0.978 (0.970) | 48 s |

The set cover is what makes small rooms work. The wider lattice is 11% faster on `demo` at almost
the same coverage. That was measured only after the plan was frozen, and its effect on the map,
which it would see from farther away, was not measured.

## Wrong guesses

- **Launching floor by floor, from the top.** It is fine for `pollard`, but in `pollard-1000` the
  launches take 150 s, and the far corners of the ground floor went to the last scouts. Those had
  no time left to sweep, so that floor took 177 of 600 scouts. Ordering launches by transit length
  over all floors, as a fixed-point iteration, gave 47 to 53 scouts per floor. The last sweep then
  ended at 292 s instead of 312 s; in `pollard`, at 173 s instead of 175 s.
- **One yaw rate and one speed for every sensor.** The set cover assumes a full turn at each
  viewpoint, which holds only while a scout moves little during a turn. Raising the yaw rate and
  capping the advance at 6 m per turn fixed that without changing the defaults. Coverage on `demo`:

  | Setting | Fixed scan | Matched scan |
  |---|---|---|
  | 2 m/s | 0.944 | 0.957 |
  | 3 m/s | 0.881 | 0.928 |
  | 6 m/s | 0.733 | 0.922 |
  | 0.5 Hz | 0.841 | 0.924 |

- **Any slope under 18 degrees is a landing site.** In 5 of 12 `demo` seeds a replica landed on a
  tilted slab, because its height was nearer to the floor's level than the deck's. With a penalty
  that grows with the slope, all replicas of those seeds are on the deck.

## Cost

`pollard` plans in 8 s on one core: about 3 s for the two searches on 9.4 million voxels, 3 s for
visibility and 0.5 s for the distances. Two floors of 12 x 12 m take 37 ms. `Flight.get_position`
takes 0.7 µs, and `get_positions` 4 µs for 241 nodes.

## Known weaknesses

- Each floor's tour leaves one short last area, whose scout finishes early.
- Candidates are 1 m apart, which is too coarse for a sensor with a range of 1.5 m: coverage 0.80.
- Visibility comes from Embree, which picks its code path by processor. A ray that grazes an edge
  could then select another viewpoint on another kind of processor. This was not observed or tested.
