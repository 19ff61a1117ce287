# ArduCopter could not take off on another floor

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** With a locked home 3 m below, a mock of the rule refused `NAV_TAKEOFF`, and the drone failed for good. With one above, the target would be in the ceiling.

**Cause.** The command's 0.4 m are above home, and `do_user_takeoff` refuses a target below the drone. The mock measured from the ground.

**Fix.** The adapter sets home to the current position before it arms. The mock keeps a locked home.

**Rejected.** Adding the height above `HOME_POSITION`: with a rangefinder, `ModeGuided::do_user_takeoff_start` reads the altitude as above the terrain, so the drone would climb by the floors' height.

**Cost.** One command, 0.25 s, for each take-off. Return to Launch goes to the last take-off.

**Test.** `tests/adapters/test_peer_rules.py`.
