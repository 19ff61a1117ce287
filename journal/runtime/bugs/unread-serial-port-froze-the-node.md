# A serial port that was not read froze the node

**Found by** a review of the adapters against the autopilots' and ROS's source.

**How it showed.** With a full pseudo-terminal, `get_flight_state` never returned, so a replica would stop voting.

**Cause.** pyserial waits for room without a timeout, and the write held the adapter's lock. An exception would also have ended that thread unnoticed.

**Fix.** The adapter writes to the descriptor, which does not block, and what does not fit is lost. An exception in a cycle is a failure of the device.

**Cost.** None.

**Test.** `tests/adapters/test_peer_rules.py`.
