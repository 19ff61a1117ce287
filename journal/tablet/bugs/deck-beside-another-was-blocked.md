# A deck 0.45 m above another was blocked, and the ground counted twice

**Found by** an independent test of the deck plans, in flown halls.

**How it showed.** Of two half levels at 1.5 and 1.95 m, the second was solid black on the first one's plan, and had none of its own. A hall of 216 m²
with two solid docks reported 336 m² as walkable.

**Cause.** Decks had to be 0.6 m apart, but a plan takes only 0.3 m for its own level, unless steps lead there. A half level's plan also shows the ground
that its stairs reach, and the areas of all plans were added.

**Fix.** A second search finds the surfaces that the decks' plans omit too. A deck adds only the area that is on no lower plan.

**Result and cost.** The second deck has a plan, and the hall reports 189 m². Ten other buildings keep their decks. A floor with decks computes each deck's plan once more.

**Tests:** `test_deck_slightly_above_another_is_on_a_plan` and `test_ground_on_the_plan_of_a_half_level_is_counted_once` in `tests/viewer/navigation/test_decks.py`.
