# Ragged edges of slabs counted as rails, whose continuations closed bare aisles

**Found by** an independent test of the map, on real processes.

**How it showed.** Lines of unknown pixels, up to 3 m long, crossed mapped aisles between slabs, pipe racks and hanging grids. In a
simulated hall with racks, 11 of 12 targets had no route at 50, 65 and 110 s.

**Cause.** Single pixels project from the edge of a mapped slab. They are narrow, hang in the air and lie in no square of 3 x 3
occupied pixels, so they counted as rail. Three in a line made a long rail, which was [continued](routes-crossed-gaps-in-a-rail.md).

**Fix.** A pixel that borders such a square in its own layer is no rail. That alone left one aisle closed at 50 s, beside a slab whose
top barely reached into a layer of free cells. So a pixel beside 3 x 3 surfaces of its own height, to within 0.3 cells, is no rail either.
The table counts the pixels that are closed on stored maps, each at four times.

| Pixels excluded | Slabs and racks (3 flights) | True rails and gates (7 flights) |
|---|---|---|
| Within a full square (before) | 1,357 | 619 |
| Also on its border | 50 | 617 |
| With 8 of 9 occupied | 47 | 601 |
| With 7 of 9 occupied | 38 | 594 |
| On the border of a full or a level square (chosen) | 47 | 497 |

All 122 pixels that the last column loses lie in the ground's own layer, in one flight with cells of 0.25 m.

**Result and cost.** In two simulations of the racks and two of the slabs, every target has a route at each of three times. A true rail
loses the pixels that border a slab of its own height.

**Tests.** The two `..._does_not_close_the_aisle_beside_it` and `test_rail_continues_to_a_slab_of_its_own_height` in
`tests/viewer/navigation/test_rails.py`.
