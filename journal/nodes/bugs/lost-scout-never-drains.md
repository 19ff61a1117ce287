# A scout that was lost at its last frame never drained

**Found by** CI: `field_faults.toml` on real processes did not drain in one run of six.

**How it showed.** A scout became lost about one second before its sensor stopped. It kept 20 pending tiles, and the mission ran to its timeout.

**Cause.** A scout suspends its tiles during a possibly false alarm, and only a frame ends that. Suspended geometry does not count as work.
The appearance of those tiles did count, although it waits for their geometry. Keeping samples through false alarms made this state common
enough to see.

**Fix.** `AppearanceWriter.is_drained` ignores suspended tiles, as the geometry does. Their samples stay unwritten, because their pose is in
doubt, and the status counts them as `buffered`.

**Cost.** Only the status changes. The test's mission drains at 34 s instead of timing out at 200 s.

**Test.** `test_scout_that_is_lost_at_its_last_frame_drains` in `tests/nodes/scout/test_sample_delivery.py` fails without the fix. No independent test
has followed.
