# "The tablet keeps what it shows now" was false after a wipe

**Found by** an independent test of the page in Chromium.

**How it showed.** A floor's drones were destroyed and the tablet was wiped. The open page still drew the floor, and the recovery blanked 210 to 330 m².

**Cause.** The sentence was unconditional, but only the tablet's views are merged back. The page's rasters are no tile state.

**Fix.** While the page holds versions that the tablet lacks, the dialog says that those tiles will become unknown.

**Cost.** None.

**Test.** `test_recovery_dialog_says_whether_the_shown_map_stays` in `tests/viewer/page/test_outdated_answers.py`, which failed before.
