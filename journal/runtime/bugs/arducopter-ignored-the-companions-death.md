# ArduCopter's failsafe ignored the death of the companion computer

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** By reading `failsafe_gcs_check` in `ArduCopter/events.cpp`: the drone would hover until its battery failsafe.

**Cause.** That failsafe counts only heartbeats from `SYSID_MYGCS`, 255 by default, and is inactive until the first. Tilemesh sent the autopilot's own id.

**Fix.** The adapter reads that parameter (or `MAV_GCS_SYSID`) and sends a heartbeat under it. It refuses to start unless `FS_GCS_ENABLE` is Land. The mock has the parameters and the rule.

**Rejected.** Requiring `SYSID_MYGCS` to be the autopilot's id: MAVROS, which the manual's pose topic needs, sends heartbeats under that id and would outlive the node.

**Cost.** One more heartbeat a second. An ArduCopter with another action is refused.

**Test.** `tests/adapters/test_peer_rules.py`.
