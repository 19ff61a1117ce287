# Recoveries on two hosts at once discarded the shard's whole log

**Found by** an independent test of the operator's tools. Both commands stated a loss of 0, and up to 339 of 440 acknowledged deltas
were then gone. The shards never committed again.

**Cause.** Both survivors added 1,000 to the same term. Each saw a second leader in its term, archived its log and started from
nothing, and no code read an archive.

**Fix.** A recovery begins [an epoch](recovery-reuses-versions.md) whose number is the survivor's id modulo the replica count. So two
survivors never share a term, and the later epoch wins. A unique term alone would not have been enough: the winner may have the
shorter log. The loser restores whatever the winner lacks. `recover` also counts the deltas in archives, and accepts a replica
that has only an archive. A lock between the hosts was no option, since they may be partitioned.

**Cost.** A shard has 4,095 epochs, and one recovery uses up to the replica count of them.

**Tests.** `test_concurrent_overrides_keep_the_log` in `tests/replication/test_override.py`, and the recovery search.
