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
One delta of dense racking maps 1.1% less surface.

## The first pass

From afar the bars hide the gaps, but a tenth to a fifth of a grid's patches get drops from the sides of bars, and a sound floor's get
none. A scout now withholds floor that has under 16 samples and lies within 0.5 m of a column with such drops in all four quadrants
(`open_grids.py`). It stays unknown until a scout passes nearer.

| Rule | Grid withheld, from afar | Beside an edge | Around a hole | Among rubble, from afar and near |
|---|---|---|---|---|
| Six drops within 0.75 m | 83% | 9% | 13% | 18%, 10% |
| Drops in all quadrants, none at an edge | 92% | 0% | 4% | 14%, 6% |
| That, unless the patch's own votes confirm it fully, within 1 m | 77% | 0% | 4% | 7%, 2% |
| **That, unless the patch has 16 samples** | 89% | 0% | 4% | 9%, 2% |

After one pass over 40 random grids, the mean share of floor fell from 0.17 to 0.05, and the grids above 0.15 from 14 to 3. The worst
went from 0.78 to 0.64. `demo`, seed 9302, was usable at 55 s with and without the rule. Its `final_recall` went from 0.9998 to 0.9997,
and it sent 3% more.

**Tests.** `tests/model/test_open_grids.py`, with an expected failure for that worst grid.

**Superseded** by [verified floor](../decisions/verified-floor.md). `open_grids.py` and its tests are deleted: a grid may be mapped as floor, and is then red or unverified.
