# Floor plans from cells and surface together

## Problem

A plan must say where a person can stand. Cells alone cannot: at 0.5 m, a cell that holds any surface is
occupied, so a small hole looks like slab, and a car's bonnet is one step above the floor.

## Decision

Open space is made of free cells only. The surface is intersected with vertical probe lines 0.25 m apart, and
gives the exact floor and ceiling of each run of free cells. Only the public `extract_surface` is used, and the
plan code survived the model's change from loose quads to a welded mesh unchanged. A plan from cells alone was
not built. Decoding and meshing cost about 1 ms a tile and the probe lines 0.02 ms.

Surfaces off the floor's level are slopes if steps of at most 0.4 m connect them to the floor, and otherwise
obstacles or drops. The first limit, 0.25 m, showed one of `demo`'s two stairwells as blocked.

## What the comparison with the truth found

`benchmarks/viewer_accuracy.py` casts rays in the true building from every free pixel.

**Floor over nothing.** The first plans looked right, but 3.9% of `demo`'s free pixels had no floor under them.
The first guess, that rays slipped between triangles, was wrong: a lateral offset changed nothing. The mapped
surface overhangs nearly every edge by one patch.

| `demo` | Free pixels with no floor | Hole pixels with a floor |
|---|---|---|
| As mapped | 3.9% | 0.8% |
| Holes widened by one pixel | 0.045% | 12.6% |

The second error is the safe one. With the welded mesh the overhang was still 3.8%. The cost is that a single
missing patch in a thin slab becomes a false hole of 0.75 m, which is common in the half-mapped parking garage
mesh. Such specks cannot be told from a real 0.5 m hole that the overhang has nearly closed, so they stay.

**Which run of free cells decides.** The longest run showed the collapsed house as solid, because the longest
run of its only floor is the sky. The lowest run of crawling height fixed that, but drew a red band across
stacked ramps, where the space under one ramp looks down on the next. Now the lowest run decides, unless it has
no floor at this level.

## Cut-off notice

Shard contact alone misses partitions. With floor 1 of a two-floor building cut off, only 8 of 40 tiles lost
contact: shards span floors, and most kept their majority below. A floor is therefore also cut off when all its
drones and relays have been silent for 45 s. In a saturated `pollard` run without a partition, sampled every 10 s
up to 180 s, the oldest shard contact was 13 s and the longest silence of a floor 23 s, so neither timeout gave a
false alarm. Single drones' reports were up to 96 s old.

## Areas

An office of 288 m² (306 m² with its walls) was "Mapped 1,430 m²", since the open air around an upper floor is a
mapped drop. The convex hull that completeness uses would count the yard of an L-shaped building. The areas now count
what walls, roofed space and upper decks enclose once gaps of 2 m are closed. That office's ground floor is 326 m², with
the cells that hold its outer walls, and `field-demo`'s floors of 576 m² are 559 to 576 m².
