# A mezzanine that collapsed turned white on the page

**Found by** an independent test of the deck plans, with a recording in which 8 or 18 m² of a mezzanine fall.

**How it showed.** The page showed the deck. After the collapse it showed the white ground below instead, under the same title and without the deck
buttons. The PDF lost the deck's sheet, and a repeated ROS export left the deck's old map in place. **Show** on the banner always opened the ground's plan.

**Cause.** A deck was 20 m² of standing surface, and a request for a level without a deck got the floor's plan.

**Fix.** The cells of announced changes count towards a deck's area, doubly, since a change omits its border. They are in the tablet's status, so no history is
read. A request for a level gets a plan at that level even without a deck, which covers the time before the announcement, the time slider and a wipe.
A change names the level of its plan.

**Result and cost.** In three recordings, with a third, most and all of the deck fallen, the deck keeps its plan. A generated garage with a collapse on all
three floors gains no deck. A level platform of 10 m² that falls now gets a plan.

**Open.** A deck that falls under 20 m² without an announced change is no longer listed. Two of the three decks were unlisted for about 2 s, until the
status had the change. The page reloads its plan then, by the status's `changed_cell_count`. An export does not delete the files of an earlier one.

**Tests** in `tests/viewer/navigation/test_decks.py`: `test_deck_keeps_its_plan_after_a_collapse`, `test_page_stays_on_a_deck_that_is_not_on_the_map` and
`test_page_shows_a_change_on_its_deck`.
