# After a second recovery on the same leader, the tablet never got its shard again

**Found by** `test_tablet_merges_its_views_after_a_second_epoch`, after changes elsewhere had shifted its mission.

**How it showed.** The tablet repeated its merge request of epoch 5 for good, while the leader, in epoch 10, reported nothing pending.

**Cause.** A new epoch changes every tile's version, but only applied deltas told the feed of a change. A subscription that outlived
the recovery therefore sent no view, from which the tablet would have learned the epoch.

**Fix.** Applying a new epoch marks all of the shard's tiles as changed.

**Cost.** One view for each tile, which a new subscription sent already.

**Test.** That test, in `tests/nodes/recovery/test_restoration.py`, which failed before.
