# Ragged edges of slabs counted as rails, whose continuations closed bare aisles

**Found by** an independent test of the map, on real processes.

**How it showed.** Lines of unknown pixels, up to 3 m long, crossed mapped aisles between slabs, pipe racks and hanging grids. In a
simulated hall with racks, 11 of 12 targets had no route at 50, 65 and 110 s.

**Cause.** Single pixels project from the edge of a mapped slab. They are narrow, hang in the air and lie in no square of 3 x 3
occupied pixels, so they counted as rail. Three in a line made a long rail, which was [continued](routes-crossed-gaps-in-a-rail.md).

**Fix.** A pixel that borders such a square in its own layer is no rail. The table counts the pixels that are closed on stored maps,
each at four times.

| Pixels excluded | Slabs and racks (3 flights) | True rails and gates (7 flights) |
|---|---|---|
| Within a full square (before) | 1,357 | 619 |
| Also on its border (chosen) | 50 | 617 |
| With 8 of 9 occupied | 47 | 601 |
| With 7 of 9 occupied | 38 | 594 |

**Result and cost.** All 12 targets have a route at each time. A true rail loses the one pixel at which it meets a slab.

**Tests.** `test_ragged_edge_of_a_slab_does_not_close_the_aisle_beside_it` and `test_rail_continues_to_a_slab_of_its_own_height` in
`tests/viewer/test_rails.py`.
