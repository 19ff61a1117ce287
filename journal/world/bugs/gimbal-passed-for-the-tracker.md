# A gimbal passed for a bag's tracker

**Found by** an independent test of the inputs. With a static `odom > base_link`, poses were interpolated across 4 s without tracking, up to 30 degrees off.

**Cause.** The transform to `odom` was never the tracker while anything else moved.

**Fix.** If the selected tracker is a joint, and another transform travels over 1 m, that one is the tracker.

**Test:** `test_gimbal_does_not_bridge_a_gap_in_the_localizer` in `tests/world/recording/test_site_geometry.py`.
