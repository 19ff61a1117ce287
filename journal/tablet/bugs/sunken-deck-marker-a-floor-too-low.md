# A victim marked in 3D on a sunken deck was saved one floor too low

**Found by** an independent test of the page in Chromium.

**Cause.** A tap's floor came from its height, with a tolerance of 0.3 m, while a plan and its 3D view reach 1.5 m down. The overlay
drew routes on such a deck as another floor's for the same reason.

**Fix.** With one floor shown, a tap is never below it; an independent test showed that it can be above, with the cut raised. Otherwise a point belongs to the selected floor if it is not below that plan's surface.

**Cost.** None.

**Test.** `test_tap_in_3d_on_a_sunken_deck_is_on_the_floor_of_its_plan` in `tests/viewer/page/test_map_taps.py`, which failed before.
