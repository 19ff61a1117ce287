# A visited floor read as unobserved since the launch

**Found by** the comparison of seeded buildings, after a test of low storeys had suggested it.

**How it showed.** At 60 s, six floors above the cellars of 16 buildings had the age of the whole mission, although three of them were Complete.

**Cause.** [Visits are recorded by floor](visit-from-another-floor.md) where floors share a layer of tiles. A tile that held only the ground outdoors
counted for the floor above it too, whose scouts never come near.

**Fix.** A tile that no scout of a floor has visited counts for that floor only if it has an occupied cell at that floor's heights.

**Result and cost.** None of those floors has that age now. Cellars that no scout has entered keep it. In such buildings, a status decodes
those tiles once, into the cache that the plans use.

**Test.** `test_unvisited_column_ages_only_a_floor_that_has_surface_in_it` in `tests/viewer/test_floor_visits.py`.

## A sloping tunnel

An independent test of the exports found that each sheet of a fully mapped tunnel had the mission's age. Its floors are 1.9 m apart, so
a scout's height was on another floor than the ground or the roof beside it.

An unvisited column now has its tile's age if it is one space, without a slab, that extends into another floor. At 160 s, 30 s after the last
frame, the four ages fell from 160 s to 98, 115, 106 and 140 s. No tile's age changed in two explored buildings with storeys of 2.4 and 3.7 m and a collapse.
Applying the rule to every overdue column gained at most 12 s more, and was dropped.

**Test.** `test_scout_above_a_floor_without_a_ceiling_has_visited_it` in the same file.
