# After a wipe, the page drew an announced collapse as floor, from a cached plan

**Found by** an independent test of the page in a browser, in 3 of 3 live missions.

**How it showed.** A rescuer had looked at floor 1 at 55 s. Part of it fell at 88 s, and the tablet was wiped at 125 s. Show then drew the plan of 55 s without an age, and Inspect said "Free" beside the version with the hole.

**Cause.** The page filled rolled-back tiles from its cached plan, although the status had named newer versions since.

**Fix.** Where a lost version was never drawn, walkable pixels become unknown. Holes and walls stay.

**Cost.** Those columns are hatched until the tablet has caught up.

**Test.** `test_cached_plan_does_not_stand_for_a_lost_newer_version` in `tests/viewer/page/test_tablet_rollback.py`.

The same test found that a reload left the selected deck, and that Inspect omitted a marker's "above". Both are fixed.
