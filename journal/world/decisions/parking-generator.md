# The generated building

## Problem

Every headline figure is measured in a generated building, so it must not flatter the map. It needs
detail that flat slabs miss, every floor must be reachable at any size, and the first sweep must see
90% of the surface that is visible from flyable space.

## Decisions

- **Slabs come from a 0.25 m raster,** covered with maximal rectangles. A union of boxes would leave
  faces inside the slab, and precision would credit map surface near them. Walls, cars and debris do
  overlap the slab and each other, so some hidden faces remain, next to visible ones.
- **`collapse` counts only slab that is really removed.** Counting the whole bay around a small hole
  would have been simpler, but would overstate the damage. Stairwells, the ramp and 1 m strips between
  columns never collapse, which caps the share: 0.15 at 12 x 12 m, 0.52 at 24 x 24 m, 0.72 at
  64 x 64 m and 0.76 at 128 x 128 m.
- **No enclosed voids.** Cars, rubble, fallen panels and the lowest ramp are solid down to the floor.
  Tilted panels keep the wedge under them, which is the hardest space to sweep and to map.
- **Only openings with 1 m of clear space above and below are listed as holes.** The opening of a
  tilted panel has true surface in it, so no correct map could show it as open.
- **The roof is intact,** so that flyable space is the inside of the building alone.

## Measurements

Seed 1 unless stated, with the flight planner of the same date. Detail is its share of the reference.

| Building | Drones | `reference_coverage` | Detail | `flight_bound_s` |
|---|---|---|---|---|
| `demo`, seeds 1, 2, 3 | 24 | 0.988, 0.990, 0.992 | 23%, 21%, 23% | 50, 46, 45 |
| `demo`, `collapse` 0 and 0.6 | 24 | 0.994, 0.993 | 17%, 28% | 54, 49 |
| `demo`, 4.5 m floors | 24 | 0.988 | 28% | 54 |
| 12 x 12 m, 1 floor | 6 | 0.999 | 15% | 13 |
| 12 x 16 m, 12 floors, 1 stairwell | 40 | 0.994 | 16% | 69 |
| `pollard` | 240 | 0.995 | 20% | 145 |
| `pollard`, `collapse` 0.6 | 240 | 0.998 | 25% | 137 |

`pollard` has 68,326 faces and 286 holes and takes 0.3 s to generate; `pollard-1000` has 257,448 and
1,048 and takes 1.4 s. Of 60 random buildings (12 to 30 m, 1 to 3 floors of 2.5 to 6 m, `collapse` up
to 0.8), one was refused because three stairwells did not fit. In the other 59, every landing was
reachable at a clearance of 0.2 m, and no ray left except through the entrance.

## Bugs, found in rendered pictures

- `demo` had no ramp: the search for a free strip started 0.25 m too far from the wall.
- `demo` had two of its four columns, since they kept clear of door aprons as well as of walls.
- `demo` had one car in three floors. Each stall was drawn independently, and damage above or below
  blocks most stalls. A quarter of all stalls is now filled from those that are clear.
