# The upper part of each ramp was in no floor's GLB

**Found by** an independent test of the exports.

**How it showed.** A ramp of 80 m² had 36 m² in its floor's GLB and 5 m² in the next. It ended in the air at 2 m.

**Cause.** To open the floor from above, the export removed every upward face over 2 m high as a roof.

**Fix.** Only the top floor has a roof: its upward faces over 2 m with no ceiling above them.

**Cost.** The roof of a lower wing stays in its floor's file if scouts have mapped it from above.

**Test.** `test_glb_of_a_floor_keeps_its_stairs_and_mezzanine_but_no_ceiling` in `tests/viewer/navigation/test_decks.py`.
