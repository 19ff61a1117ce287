# A foreign frame made plain radios transmit on a channel outside the plan

**Found by** an independent test of the clients.

**How it showed.** After 20 bytes of another system's text, every node sent to node 13157 on channel 15 of 4. A driver that refused
that ended its node.

**Cause.** The software transceiver took the acknowledgement's recipient and channel from unchecked bytes.

**Fix.** It drops a frame whose sender or channel is outside the plan.

**Cost.** None.

**Test.** `test_foreign_frame_is_not_acknowledged` in `tests/cli/test_driver_readings.py`, which failed before.
