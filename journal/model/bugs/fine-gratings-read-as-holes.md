# A walkable steel grating reads as a hole (open)

**Found by** an independent test of the map, on real processes.

**How it showed.** Bars of 20 mm with gaps of 20 mm crossed an upper deck. 23, 47 and 66% of them were red at 40, 60 and 110 s, and from
60 s the deck behind had no route. Before [open grids stopped becoming floor](open-grids-became-floor.md), 3% were red, with a route.

**Cause**, from reading the code. In `vote_on_patches`, one deep ray between two bars outweighs a frame's hits, however narrow the gap.

**Attempt.** Deep rays counted only where they were over 60% of the rays through a patch. The share of floor after 5 to 12 passes:

| | Grating, 50% open | Grating, 75% open | Three grids of 0.2 m, which must stay under 0.15 |
|---|---|---|---|
| Now | 0.34 | 0.02 | 0.07, 0.02, 0.06 |
| Attempt | 0.84 | 0.44 | 0.11, 0.02, 0.47 |

**Why it is open.** A grating passes as many rays as a grid at a flat angle, so the attempt showed a hole as floor, which is worse. Only
the width of the gaps differs, and a patch does not record where in its 0.25 m the hits were.

**Test.** `test_grating_with_gaps_of_20_mm_stays_floor` in `tests/model/test_open_grids.py`, an expected failure.

**Since [verified floor](../decisions/verified-floor.md),** that rule and its test are deleted. A grating that rays pass is still red or unverified, whatever its gaps.
