# A host's outage was scored as lost data, and blamed on the mesh

An independent test of the operator's tools killed a host from 8 to 45 s. The report said "NO-LOSS check FAILED: final_recall 0.575",
although the tablet had every acknowledged version.

**Cause.** The scorer knew only the scenario's faults, so it counted frames that no scout took.

**Fix.** The [outages](../../runtime/bugs/collect-hid-a-dead-host.md) of a collected run are scored like scheduled crashes and pauses. The scorer
groups frames by the times of faults, so those groups are now per drone. Outages are kept apart from `faults`, so that no check
of the promises takes one as an excuse.

**Test.** `test_outage_of_a_host_is_scored_like_a_scheduled_crash`. The original case has no `no_loss_failures` now.
