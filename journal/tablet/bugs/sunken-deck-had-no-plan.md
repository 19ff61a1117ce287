# A deck below the lowest floor level was on no plan

**Found by** an independent test of the map's answers: a deck of 42 m², 2.2 m below floor 0, had a route but was wholly red, and its level got 400.

**Cause.** Decks were sought only above a floor's level.

**Fix.** The lowest floor's search goes down to the grid's bottom. Such decks count from -1, so that "above" and "below" stay a comparison of numbers. Their names have a sign, as in `_deck_-220cm`.

**Test:** `test_deck_below_the_lowest_level_has_a_plan`.
