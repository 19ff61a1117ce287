# A node that had just started believed replayed beacons

**Found by** a review of the project's records.

**How it showed.** A beacon of a relay that had been destroyed a minute earlier made it a neighbour of a restarted node.

**Cause.** The logical clock started at 0 on each boot, so every recording looked new until a real beacon came.

**Fix.** It starts at the boot's mission time, which every node has from its host or its launch. In a flight of 16 drones for 120 s, the logical clock stayed within 0.01 s of that time. A wrong mission time still heals by the skip to later timestamps.

**Rejected.** A handshake before the first beacon is believed: it would add a round trip with each neighbour to every restart.

**Cost.** None on the air. After a restart of every computer, the mission time may lack the outage, so the last 9 s before it can be replayed until a new beacon comes. A replayed launch beacon still lets a waiting drone join, but it takes off only on an answer over an authenticated link.

**Test.** `tests/nodes/test_replays_after_restart.py`, and the former expected failure in `tests/network/test_mesh_limits.py`, whose node now gets the mission time.
