# A second tap during a move started a new victim

**Found by** an independent test of the page in Chromium.

**Cause.** The first tap ended the move, so the second opened a blank marker, which Save then stored instead of the moved one.

**Fix.** Taps keep moving a marker while its new position is unsaved.

**Cost.** None.

**Test.** `test_second_tap_corrects_a_move` in `tests/viewer/page/test_markers.py`, which failed before.
