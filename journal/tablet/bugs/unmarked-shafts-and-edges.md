# Shafts, holes in slopes and open edges were not red, and routes passed them without a warning

**Found by** an independent test of the map. Seven of twelve shafts, 3 m deep, had no red pixel, and routes came within
0.1 m of them. Half of the small holes in a sloping deck had walkable pixels. A dock 1.3 m high had no marked edge.

**Cause.** A drop needed a free cell below the floor's nominal level. Every cell of a narrow shaft holds some wall, and a
slope or a dock is not at that level. A route's margin also ignored that the surface overhangs an edge by a pixel.

**Fix.** `viewer/drops.py` judges each pixel from the surface beside it, for plans and routes alike.

- Ground over 0.5 m lower is a drop, and so is a gap with a wall that reaches 0.3 m below the floor around it.
- Surface over a shaft's wall is removed, unless a ceiling or free cells show the wall to be a room's.
- Any other gap of two pixels, or of one with a shallow wall, is unknown and gets an unknown rim.
- Routes keep a pixel more from drops, and as much from unknown gaps. Measure says where its tap is unknown.

**Tried.**

| Rule | Outcome |
|---|---|
| Any wall 0.15 m below a gap makes it red | Solid floor has such patches, probably from noisy normals, and `field-demo` got red squares |
| A shallow wall counts only in a gap of two pixels | A route crossed a true hole in one of 16 buildings |
| The wall must face the gap's own pixel | 12 routes in 100 buildings crossed holes of which one pixel was open; none with adjacent pixels |
| Every lower surface under a probe line is a drop | Cracks in the mesh of fallen slabs got red rings, so a lone pixel needs a wall |

The answer to the first two was a third verdict: weak evidence is neither floor nor hole.

**Result and cost.** All twelve shafts are red, and the dock's edge. None of the slope's 20 holes has a walkable pixel.
[A hundred new buildings](map-against-true-mesh.md) give the counts. On three maps of `field-demo` at 170 s:

| | Before | After |
|---|---|---|
| Targets reached, by a person of 0.5 m and of 1.0 m | 98.6%, 99.4% | 98.4%, 99.4% |
| Their routes with a warning | 7%, 1% | 18%, 33% |
| Solid deck that is red, with the edges of slabs, stairs and cars on it | 0.01% or less | 0.8 to 1.6% |
| Bare deck that is red | | 0.14 to 0.19% |
| CPU time for a person's graph of 1.5 million cells, and for one plan | 0.60 s, 0.04 s | 0.99 s, 0.11 s |

**Still open.** The model can cover a hole of 0.5 m in a deck entirely. Its wall is then the only trace, and solid slabs
show the same patches. The end of the slit between two flights, 0.25 m wide, still closes too.

**Tests:** `tests/viewer/navigation/test_drops.py`, with an expected failure for the covered hole, and `test_map_safety.py`.
