# A deck's number changes when a lower deck appears

**Found by** an independent test of the page and its exports.

**How it showed.** A mezzanine at 2.9 m was deck 1. After its fall, the debris at 1.4 m was, so the sheet "Floor 0, deck 1" and `map_deck1.pgm` changed their meaning.

**Cause.** `find_decks` counts the decks of one snapshot from below.

**Fix.** Sheets and files are named by the deck's height above its floor: "deck at +2.9 m" and `map_deck_290cm.pgm`. Numbers in the order of discovery would need a stored
history, which a tablet with a new disk lacks. A deck's level is a median, so its name can still change while it is mapped, but a name never passes to a deck at another height.

**Test.** `tests/viewer/navigation/test_decks.py`.
