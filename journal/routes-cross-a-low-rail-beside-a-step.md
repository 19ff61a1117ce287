# A route crosses a knee-high rail beside a step (open)

**Found by** a test on an exact map, written to check [the fix for slab edges](slab-edges-closed-aisles.md). It was not flown.

**How it showed.** A route passes through a rail 0.55 m above the floor, 0.4 m from a step of 0.2 m. It does so before that fix too,
and whether or not the rail has a gap. Rails of 0.75 and 1.05 m block.

**Cause**, from reading the code. `_remove_obstructed_floors` measures a surface under 0.6 m from the highest neighbouring floor, as it
must for a riser, and the smoothed floor beside the step is 0.1 m higher.

**Why it is open.** No fix was tried. A lower limit may close stairs, and needs flights to check that.

**Test.** `test_no_route_crosses_a_rail_beside_a_lower_platform[0.7]` in `tests/viewer/test_rails.py`, an expected failure.
