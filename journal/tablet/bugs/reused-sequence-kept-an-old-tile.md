# A sequence that a wiped tablet used again could keep an old tile on the page

**Found by** reading the page's code during an independent test. It was not seen in a mission.

**Cause.** The page reloads a tile when its sequence changes, and an empty disk counts from 1 again.

**Fix.** The page compares the sequence together with the version.

**Cost.** None.

**Test.** `test_plan_follows_a_new_version_whose_sequence_a_wiped_tablet_used_again` in `tests/viewer/page/test_outdated_answers.py`, which failed before.
