# Narrow, low windows keep a mapped floor from being Complete (open)

**Found by** an independent test of the map, on real processes.

**How it showed.** With windows 0.5 m wide and sills at 0.7 m, two mapped floors ended at 88 and 77%, with openings marked outdoors.
Both were Complete before [wings behind narrow doors were counted](complete-before-the-wing.md).

In six simulated buildings with windows of 0.47 to 0.69 m, 6 of 12 floors were not Complete at the end. Only one of those is Complete without
`_mark_passage_ends`; the cause in the other five was not traced.

**Cause**, from reading the code. `_mark_passage_ends` tests whole cells, here from 0.75 m up, and the view through a narrow window is
too small to count as outdoors.

**Why it is open.** No fix was tried. A test of the sill's mapped height would also dismiss a narrow door with 0.7 m of rubble in it,
and call the floor Complete without the wing behind. A floor that stays incomplete is the safer error.

**Test.** `test_upper_floor_with_a_narrow_window_is_complete` in `tests/viewer/navigation/test_split_levels.py`, an expected failure.
