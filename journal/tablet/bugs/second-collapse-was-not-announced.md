# A second collapse inside or under the first raised no banner

**Found by** an independent test of the page in a browser, on live missions.

**How it showed.** After an L-shaped hole of 9 m² was dismissed, a separate one of 4 m² within its box got no banner. And 4 m² that fell out of the ground under
a fallen mezzanine were in no banner, API change or PDF line.

**Cause.** A dismissal covered every smaller change that overlapped its box. And the tablet projected all layers of a floor onto columns.

**Fix.** A dismissal covers only the change that overlaps it most, within 1 m of its height. An area is split where two unchanged layers lie between parts of at least 2 m² each.

**Cost.** If a dismissed area breaks in two, the smaller part is announced again.

**Tests.** `test_dismissal_hides_no_other_change_in_its_box` and `test_hole_under_a_fallen_deck_is_a_change_of_its_own`.

## A fallen post, and a dismissal that outlived its change

**Found by** an independent test of that fix, in a browser.

**How it showed.** If one post of 0.3 m fell with the mezzanine, the later hole in the ground again raised no banner. And once the dismissed L-shaped hole
had been covered, a new hole of 4 m² in its box raised none.

**Cause.** The two layers had to be unchanged in every column. And the new hole was the change that overlapped the dismissed box most.

**Fix.** An area is also split where 2 m² of its columns have such a gap. A dismissal covers a change with a later time only if their boxes share over half of their union.

**Cost.** A dismissed change whose box doubles is announced again, even if its area has hardly grown.

**Tests.** `test_fallen_support_does_not_join_a_deck_to_the_hole_under_it` and `test_dismissal_of_an_unlisted_change_hides_no_later_one`.

## What remains

A deck that sinks by 0.5 m, or a hole whose slab keeps its mapped underside, is drawn but not announced. Ordinary refinement also moves surface to the next layer, and the cells cannot tell them apart.
`test_slab_that_sinks_by_one_layer_is_a_change` is an expected failure.
