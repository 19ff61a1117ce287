# Inspect and a route's labels mixed up the decks of a floor

**Found by** an independent test of the page.

**How it showed.** A tap in 3D on a sound half level was answered with "Hole or drop", for a pit in the ground below it. "Closest reachable" was drawn amid the
red of a deck's plan, with no word that it lay on the ground.

**Cause.** Inspect read the shown plan whatever the tap's height. Only markers said "above" or "below".

**Fix.** Inspect names the other level and offers to show it. Drafts, changes and a route's symbols say "above" or "below", and a plan draws only its own
unexplored openings. Drones are still drawn on every plan of their floor.

**Test:** `test_page_says_that_a_point_is_on_another_deck` in `tests/viewer/navigation/test_decks.py`.
