# Outliers passed for bars, and accumulated over an incident

**How it showed.** Over 36 small sorties, the worst floor's precision fell from 99.9 to 99.2%, while the pose errors stayed flat.

**Tracing.** Each sortie's checkpoint gives all patches, and so the age of every false one. About 120 appeared in a sortie, and about 90 went. Those that stayed were single
upright patches in [thin cells](barriers-were-erased.md): 28, 52, 81, 109 and so on, to 468 after 15 sorties. A thin patch goes only after up to 40 near frames of one scout without a hit, which a tour never gives.

**Cause.** On a floor that is seen at a flat angle, each row of pixels has its own depth. An outlier that happens to have the depth of a nearer row passes the outlier filter. It has a more
distant background on both sides, so it was a thin return. The noise-free frames showed that for 13 of 84 thin returns at 32 x 24 pixels, and 10 of 17 at 64 x 48.

**Fix.** A thin return needs an adjacent pixel that is in a narrow run too, at any depth, so that a receding rail still counts. No outlier was thin in 5,600 frames, and the tests of grilles and rails pass unchanged.

| After 15 sorties, seed 1 | False patches | In thin cells | More than 0.4 m from any surface |
|---|---|---|---|
| Before | 704 | 468 | 201 |
| After | 325 | 115 | 25 |

**Wrong guess:** that the placement errors added up. A first test with random outliers also passed on the old code; it now plants them.

**What remains.** A slab's rim, seen edge-on, is rightly thin, and protects the outliers beside it: 7 more patches a sortie. Edges also grow a fringe 0.15 to 0.2 m wide, which rays cannot tell from the surface. So the false area after 15 sorties
fell only from 10.8 to 7.9 m², of 2,540. After 36, the worst floor had 99.5% instead of 99.2%. Floor does not grow into holes: its overhang stayed at 1.5 cm in the mean from the 15th sortie to the 30th.

**Test.** `test_outliers_over_an_empty_floor_make_no_thin_cells` in `tests/model/test_thin_obstacles.py`.
