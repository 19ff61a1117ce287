# A salvaged log took its uncommitted end for committed

The consensus search found it, with seeds 8802021 and 8802203, before the salvage of damaged databases was released. A leader's pages
were damaged while its last entries were uncommitted. It restarted, applied them, and the next leader contradicted them.

We first suspected the new quorum rules, but the elected log was as long as every commit.

## Cause and fix

A salvage marks a shard's state as lost by an applied index beyond any log. Opening the log then advanced the commit index to the
smaller of that and the last index. The mark now advances nothing, and the replica learns the commit index from a leader.

## Test

`test_salvaged_log_does_not_take_its_uncommitted_end_for_committed` failed before.
