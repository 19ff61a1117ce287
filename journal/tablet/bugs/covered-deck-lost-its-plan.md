# A mezzanine on which a slab landed lost its plan, and its victim appeared on the ground

**Found by** an independent test of the page in a browser.

**How it showed.** A slab covered 26 of 36 m² of a deck, and 4 m² fell out. The deck's button and sheet vanished, the ground's plan showed its victim without
"above", and a second export left the earlier `map_deck1.pgm` in place, free across the hole.

**Cause.** A deck needed 20 m² of open or fallen surface. Only a listed deck gave a marker its "above", and an export removed nothing.

**Fix.** A level surface also counts if 2 m² of it stand and 2 m² have fallen in an announced change. A marker 1.1 m over the plan's surface is "above" in any case.
A ROS export removes the maps of its own name for decks that it lacks, and says so.

**Cost.** A platform under 20 m² gets a plan after it partly falls. A deck that is covered without any announced hole still loses its plan, but not its markers' "above".

**Tests.** In `tests/viewer/navigation/test_decks.py`: `test_deck_keeps_its_plan_when_debris_covers_most_of_what_stands`, `test_marker_on_a_deck_without_a_plan_is_above` and
`test_export_removes_the_map_of_a_deck_that_it_lacks`.
