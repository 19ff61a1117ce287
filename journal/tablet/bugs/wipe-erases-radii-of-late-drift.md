# A wipe erased the error radii if drift was proven after the last delta

**Found** by an independent test of the page's warnings, with batteries that end just after the proof of drift. Nine tiles had 0.2 m
before the tablet's wipe, and 0.15 m without a warning after it.

**Cause.** Only a `PoseReport` stated that drift, and a scout never repeated an acknowledged one.

**Fix.** [Radii show until drift is ruled out](../../nodes/bugs/radius-hidden-until-drift-was-proven.md), which needs no surviving scout. In the
first case, all nine tiles keep 0.2 m. A drift flag in the position reports would have needed one.

**Test.** `test_radii_outlast_a_wipe_if_no_delta_states_the_drift` in `tests/viewer/freshness/test_warnings.py`.
