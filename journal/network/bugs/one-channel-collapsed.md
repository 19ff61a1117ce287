# On one channel, `field` had no map of its upper floors after 20 minutes

**Found by** an independent test of faults at full size: 60% of the map at 1,200 s, with radios 4% busy on average.

**Cause.** The radios were idle, but the channel was full, mostly of retries. Handshakes of passing scouts, timeouts of consensus and
writes all grew with the delay, and messages expired on their way across the building. Nothing measured the channel where a sender could act on it.

**Partly fixed:** three of four seeds are usable within 1,200 s. For the changes, their cost and what failed, see [a saturated channel](../decisions/saturated-channel.md).

**Tests.** `tests/network/test_saturation.py`, `tests/replication/raft/test_saturated_channel.py` and `tests/nodes/scout/test_write_pacer.py`.
