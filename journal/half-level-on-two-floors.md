# A half level's markers and collapses were on another floor's plan than the one that showed it

**Found by** an independent test of the page in a browser, in a split-level garage.

**How it showed.** A half level at 1.7 m is a deck of floor 0, and walkable on floor 1's plan too. A victim that was tapped on one was missing on the other, and on its sheet.
A half level at 2.1 m is on floor 1's plan only, but its collapse was announced for floor 0, which stayed white.

**Cause.** A marker was drawn only on the floor where it was tapped. A change took its floor from its height alone.

**Fix.** The page and a floor's exports also show a marker wherever the plan's walkable surface is within 0.3 m of it. Vanished surface within 1.1 m under a floor is of that floor,
if holes on its plan cover half the area.

**Cost.** The list of changes may compute the next floor's plan, and a floor's export its decks.

**Tests.** `test_marker_is_on_each_plan_that_shows_its_surface` and `test_collapse_is_of_the_floor_whose_plan_shows_it` in `tests/viewer/test_deck_plans.py`.
