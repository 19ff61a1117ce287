# A mapped roof deck was never Complete

**Found by** a rerun of the script for [roof decks](decks-on-no-plan.md).

**How it showed.** On three seeds the roof ended at 93%, with one opening at its edge above the entrance door.

**Cause.** A probe line within the parapet met no surface before the door's top, which read as a drop. No ray had passed there, so the pixel became
unknown, and the open floor beside it led into the unknown air outside.

**Fix.** Such a pixel is blocked if every cell from the floor's level to above a person's climb has a mapped face in it.

**Result and cost.** The three roofs are Complete from 40 s. On 1,522 plans of stored flights, 623 pixels turn from unknown to blocked, no other pixel
changes, and no other plan gains or loses Complete.

**Test.** `test_parapet_over_a_door_is_blocked_and_no_opening` in `tests/viewer/test_readiness.py`.
