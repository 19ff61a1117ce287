# A deck's collapse was outlined on every sheet of its floor, without "above"

**Found by** an independent test of the page and its exports.

**How it showed.** The ground's sheet had a "Changed" outline around sound floor and the deck's "Changed" line, where the page says "Changed, above".

**Cause.** The PDF selected changes by their floor alone.

**Fix.** An outline that belongs to another plan of the floor is labelled "above" or "below". On a floor with decks, each "Changed" line names its level.

**Cost.** None measured.

**Test.** `test_sheets_say_on_which_level_a_change_is` in `tests/viewer/navigation/test_decks.py`.
