# A half level's markers and collapses were on another floor's plan than the one that showed it

**Found by** an independent test of the page in a browser, in a split-level garage.

**How it showed.** A half level at 1.7 m is a deck of floor 0, and walkable on floor 1's plan too. A victim that was tapped on one was missing on the other, and on its sheet.
A half level at 2.1 m is on floor 1's plan only, but its collapse was announced for floor 0, which stayed white.

**Cause.** A marker was drawn only on the floor where it was tapped. A change took its floor from its height alone.

**Fix.** The page and a floor's exports also show a marker wherever the plan's walkable surface is within 0.3 m of it. Vanished surface within 1.1 m under a floor is of that floor,
if holes on its plan cover half the area.

**Cost.** The list of changes may compute the next floor's plan, and a floor's export its decks.

**Tests.** `test_marker_is_on_each_plan_that_shows_its_surface` and `test_collapse_is_of_the_floor_whose_plan_shows_it` in `tests/viewer/navigation/test_decks.py`.

## The fix took a deck's collapse off the deck's own sheet

**Found by** an independent test of that fix.

**How it showed.** With floors at 0 and 2.9 m, the collapse of a deck at 1.7 m went to floor 1, and the deck's sheet had no outline and no "Changed" line.
Inspect did not list a marker of the other floor, although the plan showed it.

**Cause.** A change's height is the top of its cells, here 1.9 m, which is within 1.1 m of floor 1. Inspect still selected markers by their floor.

**Fix.** A change within one cell above a deck stays with that deck. Inspect selects markers as the plan does.

**Tests.** `test_collapse_of_a_deck_is_on_the_sheets_of_both_floors_that_show_it` and `test_inspect_lists_a_marker_of_another_floor_on_its_surface`.

## What remains

A change has one floor. If the floor above shows the same deck, its plan draws the hole, but has no outline, and its sheet no "Changed" line. Listing the change for both floors would double
the banner's area, so it needs a list of floors in the API, which was not tried. The first test's case for floor 1 is an expected failure.
