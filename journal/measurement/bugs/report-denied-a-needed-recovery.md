# The report said "it needs no recovery" of a shard that only a recovery could restart

**Found by** an independent test of the operator's tools.

**Cause.** A replica counted as lost only while it was down, so one that ran again on an empty disk did not. And a node that was paused
until the end repeated its old state in its last record, so a shard of paused replicas was not listed at all.

**Fix.** Before it advises waiting, the report asks the disks, as `recover` does. Paused nodes count as down from the start of their pause.

**Cost.** One read of the logs per stalled shard.

**Test.** `test_report_names_the_remedy_for_wiped_and_paused_replicas`, of which both cases failed before.
