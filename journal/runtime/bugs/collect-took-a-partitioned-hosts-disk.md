# `collect` took the disks of a replaced host that ran on without a network

**Found by** an independent test of the operator's tools, on four loopback hosts.

**How it showed.** A replica's disk was as of 12 s in 5 of 7 runs. If the other hosts were stopped early, the collected run had an empty
map and no victim, with no message. The audit took the two tablets for one reader whose versions fell.

**Cause.** [The choice by radio](collect-takes-the-disk-of-a-host-without-radio.md) assumed that such a host hears nothing. But it runs
its own air, and its nodes hear each other.

**Fix.** Of sources that ran a node at once, the one whose disk got data last wins: a replica's commit index, or a view for the tablet.
The markers of all sources are merged, since the cut-off tablet may have saved some too. The audit orders two boots' reads only if one
ended before the read, or the other began after it.

**Cost.** `collect` reads each node's telemetry once more; not measured. Deltas that only the other side of the partition merged
stay in its source directory.

**Tests,** which failed before: the last in `tests/runtime/hosts/test_collection_conflicts.py`, `tests/cli/test_collect_markers.py`, and
`test_versions_of_two_boots_are_ordered_unless_both_run`.
