# `sensor.is_reliable` gave no frame with MAVROS

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** No frame arrived with reliable images and a best-effort pose.

**Cause.** The key applied to every topic, and MAVROS publishes the pose with `SensorDataQoS`.

**Fix.** It applies to images only.

**Cost.** None.

**Test.** `tests/adapters/test_peer_rules.py`.
