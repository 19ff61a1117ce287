# A wipe erases the error radii if drift was proven after the last delta (open)

**Found** by an independent test of the page's warnings, with batteries that end just after the proof of drift. Nine tiles had 0.2 m
before the tablet's wipe, and 0.15 m without a warning after it.

**Cause.** Only a `PoseReport` states that drift, and a scout never repeats an acknowledged one.

**No fix was tried.** A drift flag in the position report would restore the radii, and changes every drifting scout's radio traffic.

**Test** (expected failure): `test_radii_outlast_a_wipe_if_no_delta_states_the_drift` in `tests/viewer/test_trust_gaps.py`.
