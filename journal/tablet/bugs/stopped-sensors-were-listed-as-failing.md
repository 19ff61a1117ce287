# After a planned mission's end, healthy scouts were listed as "Camera or disk failing"

**Found** by an independent test in Chromium, without any fault.

**Cause.** Simulated sensors stop at `duration_s` while planned scouts still fly, and a flying scout without frames reports itself as
impaired. The page named a cause that it does not know.

**Fix.** The page lists such scouts as "No frames, not mapping", and replicas as "Disk failing". The flag stays, since such a scout
must not count as visiting tiles. The plan now has `duration_s`, after which the tablet lists no further scout as impaired.

**Tests** in `tests/viewer/freshness/test_warnings.py`: `test_scouts_without_frames_are_not_listed_as_failing`, and
`test_no_scout_is_impaired_in_the_drain`.
