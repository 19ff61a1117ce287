# `report` refused an earlier run whose clock offset is now fitted better

**Found by** an independent test of the input fixes, with a run of the previous release and poses with noise of 1 cm.

**Cause.** That release fitted 0.216 s, and this one fits 0.201 s, so the stations differed from the run's.

**Fix.** For an earlier release's run, `report` also tries the offset that the stored report notes, or else 0, and keeps that note. The stations must still match.

**Limit.** It needs the stored report, one offset for all recordings, and an unchanged up axis.

**Test:** `test_run_of_a_release_that_fitted_another_time_offset_is_scored_again` in `tests/world/recording/test_site_transform.py`.
