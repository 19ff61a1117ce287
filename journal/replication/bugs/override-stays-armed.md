# An override that was not needed fired at a later partition

**Found by** an independent test of the operator's tools. An idle shard healed by itself after `recover`. A minute later the chosen
replica was out of range, took over, and 68 later deltas were lost.

**Cause.** The record was read only after 12 s without a leader, and was void only if the applied index had moved. A repair adds no entry.

**Fix.** A replica looks for the record every 3 s. It deletes it if entries were applied, if another leader has repaired the shard, if
another recovery has begun, or if the shard is connected 30 s after the record appeared. The tablet had the same flaw: it keeps approved
ids for the mission, so an id now includes the start of its stall.

**Wrong guess.** The first fix deleted the record whenever the shard was connected. An existing test of an override right after the
leader's loss then failed: a follower believes itself connected until it detects the loss. Voiding on any change of term or configuration was
rejected for a like reason, since a leader without a quorum still proposes a seal. A partition within the 30 s can still set the override
off, and the other side's deltas are then [restored](recovery-reuses-versions.md).

**Cost.** One read of an empty table per shard every 3 s.

**Test.** `test_override_that_an_idle_shard_did_not_need_expires` in `tests/replication/test_override.py`.
