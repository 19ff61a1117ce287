# Shards that returned from a partition waited for a timeout and for colour

**Found by** a trace of `field` with five floors partitioned for 300 s. Half of the upper shards were fully written at the return, but no view of the top three floors arrived for 32 s.

**Causes.** A leader sends batches whenever a route seems to exist, and counts them as sent. The tablet learned of them from the first status, but waited for its timeout of up to 30 s before it asked again.
And the map had stopped growing during the partition, so the permit held for 60 s after the return: geometry had a quarter of the budget, and the lower floors' colour took 60% of the feed.

**Fix.** After 30 s without a status, the batches that the next one names as missing count as lost at once. If that shard has unsent geometry or is not synced, the tablet ends its permit for at least 12 s.

**Cost.** A batch that is still on its way may be sent twice, and colour pauses after each such return.

**Not measured** at full size. On a tower of 60 drones with a partition of 130 s, neither rule applied: the requests, prices and intake were the same for 35 s after the return.

**Test.** `tests/nodes/feed/test_shard_return.py`.
