# A tablet confirmed entries that its disk could not replay

An independent test of sorties found it on real processes. A sortie launched from an entrance without a tablet, and the next map lacked 157 of its 236 acknowledged deltas, with no fault.
With an outage of the only tablet, it lacked all. A review of device assumptions added a twin: after a kill between a write and its sync, a restarted tablet confirmed the page cache.

The tablet confirmed archived entries before it had fetched the checkpoint records on which they decode, and the next preparation skipped a sortie without them.

An archive request now says how far the tablet can replay, and a leader acknowledges no further than one tablet can. Blocking records are fetched first, and an archive is synced on opening.
The checkpoint travels with the plan, so only a wiped or late tablet fetches it. [The decision](../decisions/manifest.md) has the options and the cost.

Tests: `test_tablet_without_the_start_of_a_tile_confirms_none_of_its_deltas` in `tests/missions/test_checkpoint_loss.py`, and
`test_segments_that_a_killed_writer_has_not_synced_are_synced_on_opening` in `tests/replication/archive/test_entry_tree.py`.
