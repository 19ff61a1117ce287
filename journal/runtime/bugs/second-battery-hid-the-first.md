# A second battery hid the first

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** 5% and 20 s became 420 s.

**Cause.** `BATTERY_STATUS.id` was ignored, and PX4 sends every instance, a disconnected one with -1.

**Fix.** The least charge and time over all ids count. The PX4 mock sends a disconnected second battery.

**Cost.** None.

**Test.** `tests/adapters/test_peer_rules.py`.
