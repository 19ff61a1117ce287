# A second collapse inside or under the first raised no banner

**Found by** an independent test of the page in a browser, on live missions.

**How it showed.** After an L-shaped hole of 9 m² was dismissed, a separate one of 4 m² within its box got no banner. And 4 m² that fell out of the ground under
a fallen mezzanine were in no banner, API change or PDF line.

**Cause.** A dismissal covered every smaller change that overlapped its box. And the tablet projected all layers of a floor onto columns.

**Fix.** A dismissal covers only the change that overlaps it most, within 1 m of its height. An area is split where two unchanged layers lie between parts of at least 2 m² each.

**Cost.** If a dismissed area breaks in two, the smaller part is announced again. Where a fallen wall joins the two levels, they remain one change.

**Tests.** `test_dismissal_hides_no_other_change_in_its_box` and `test_hole_under_a_fallen_deck_is_a_change_of_its_own`.

## What remains

A deck that sinks by 0.5 m, or a hole whose slab keeps its mapped underside, is drawn but not announced. Ordinary refinement also moves surface to the next layer, and the cells cannot tell them apart.
`test_slab_that_sinks_by_one_layer_is_a_change` is an expected failure.
