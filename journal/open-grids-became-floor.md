# Holes under an open grid of bars became floor

**Found by** an independent test of the map, on real processes.

**How it showed.** Bars of 40 mm, 0.2 m apart, spanned four holes of 4 x 3 m. After 210 s, 56 to 91% of each was walkable, with routes.

**Cause.** One hit outweighs six misses, and a hit on a patch's centre ended its test. Every patch has a bar, and from a distance the
bars hide the gaps, so patches only accumulated. The plan also infers floor from an underside, which the scouts below supplied.

**Fix.** At a thin cell, a ray that passes through a level patch, between two returns near that patch, and ends over 0.5 m beyond it,
outweighs the frame's hits. A buffered patch there is confirmed only by a steep frame.

| Version | Result |
|---|---|
| Only faces that point up | Passed a test of one tile; in the first case, up to 84% stayed walkable |
| Only drops, no misses | 24 to 44% of that tile's grid stayed, against 1 to 14% |
| Any deep ray, also beside an edge | Erased about 85% of a standing ramp, whose cells turn thin when it is seen edge-on |
| Flat frames confirm too | Distant scouts put the floor back: 19 to 44% of that tile's grid |

**Result and cost.** In a simulation of the first case, at most 8% of a hole is walkable at 40 s and 3% at 210 s, with no route into one.
One delta of dense racking maps 1.1% less surface. A grid that has been seen only from afar can still read as floor.

**Tests.** `tests/model/test_open_grids.py`, with an expected failure for the first pass.
