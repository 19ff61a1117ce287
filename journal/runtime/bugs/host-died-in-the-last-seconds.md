# `collect` did not name a host that died in the last 5 s

**Found by** the review of [the first fix](collect-hid-a-dead-host.md).

**Cause.** Death was inferred from 5 s without a record, and a mission could end before that.

**Fix.** A telemetry record says whether another is due. In a finished mission, a node whose records end before the mission does, and
that had announced another, has died. A shorter timeout would only have narrowed the gap to the 2 s between records.

**Cost.** 18 bytes for each telemetry record.

**Test.** `test_host_that_died_in_the_last_seconds_is_named` in `tests/runtime/hosts/test_collection.py` removes the last one or two records
of a real node. Both cases failed before.
