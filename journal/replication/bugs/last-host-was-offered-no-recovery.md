# A shard that waited for a second host was offered no recovery

**Found by** an independent check of clients' requests under faults, on separate processes.

**How it showed.** One of two hosts was lost for good. Nothing was acknowledged for 150 s, but no region was listed as stalled, and
`recover` said "It can heal by itself".

**Cause.** The survivors keep a quorum and a leader, whose log [stays sealed](one-host-held-every-copy.md). The tablet and the command
took a leader, or a quorum with a complete log, for proof that the shard heals.

**Fix.** One function, `lacks_second_host`, serves both. The command applies it to the replicas that are not lost. A replica applies
it to those that it has a route to, and then reports no leader, which also makes it accept the tablet's recovery.

We rejected offering the recovery for every shard that is sealed for long, since it cannot help one that lacks flash or a second replica.

**Cost.** The recovery is also offered while the other host is only away. Approving it then leaves new deltas on one host until the
other returns.

**Test.** `tests/replication/recovery/test_single_host.py`; all six cases failed before.
