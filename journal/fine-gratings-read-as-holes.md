# A walkable steel grating reads as a hole (open)

**Found by** an independent test of the map, on real processes.

**How it showed.** Bars of 20 mm with gaps of 20 mm crossed an upper deck. 23, 47 and 66% of them were red at 40, 60 and 110 s, and from
60 s the deck behind had no route. Before [open grids stopped becoming floor](open-grids-became-floor.md), 3% were red, with a route.

**Cause**, from reading the code. In `vote_on_patches`, one deep ray between two bars outweighs a frame's hits, however narrow the gap.

**Why it is open.** No fix was tried. The cause is in the model, and undoing the rule would again show an open grid over a drop as
floor, which is worse. The next thing to try is to weigh the number of deep rays against the hits.

**Test.** `test_grating_with_gaps_of_20_mm_stays_floor` in `tests/model/test_open_grids.py`, an expected failure.
