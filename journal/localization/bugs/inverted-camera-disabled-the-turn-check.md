# With a camera that is mounted upside down, the turn check did nothing

**Found by** an independent test of [the check's last change](ceiling-taken-for-a-turned-wall.md), with the localizer alone.

**How it showed.** With the same rays from a camera that is rolled by 180 degrees, no pair of frames got a score. Scouts noticed 3 of
16 turns of 6 degrees, against 7 before that change, and kept mapping with the others.

**Cause.** A wall counted as seen from its front if its columns ran from left to right. In an inverted image they run the other way.

**Fix.** The order of the columns is compared with that of the rows. Upright cameras are unaffected. The turn check alone now notices 5 of
16 turns of 8 degrees with the inverted camera, and 3 with the upright one. A camera on its side has never had this check.

**Test.** `tests/localization/test_camera_mount.py`, whose inverted case failed before.
