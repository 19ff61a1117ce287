# A deck's number changes when a lower deck appears

**Found by** an independent test of the page and its exports.

**How it showed.** A mezzanine at 2.9 m was deck 1. After its fall, the debris at 1.4 m was, so the sheet "Floor 0, deck 1" and `map_deck1.pgm` changed their meaning.

**Cause.** `find_decks` counts the decks of one snapshot from below.

**Not fixed,** and no code was tried. Numbers in the order of discovery need a stored history, which a tablet with a new disk lacks. Names by level would change too, since a deck's level
is a median that moves while it is mapped. The page names decks by height, each sheet has its level, and each YAML file has `floor_level_m`.

**Test.** `test_deck_keeps_its_number_when_a_lower_one_appears` in `tests/viewer/test_deck_plans.py` is an expected failure.
