# A tablet that was behind showed fallen floors as verified

A flight of `incident` at full size found it: for 1,000 s of the second sortie, one tablet kept the floors that had collapsed exactly as before. An independent test of the fix found a second form: after
`tilemesh sortie --yes` on a tablet that lacked 23 of 57 deltas, their six tiles counted as received.

A tablet keeps a view until the new epoch has its deltas, and fetched its checkpoint slowly. Such tiles were stale, but their floor stayed verified. A tablet that lacked the deltas itself did not list the tiles at all.

The checkpoint now [travels with the plan](../decisions/manifest.md), so the long wait is gone. In what remains, a tile is stale and has no verified floor:

- while its view is of an earlier epoch than one that is known to exist. That outlasts a restart;
- while archived deltas are being restored to it;
- while the manifest says that the preparing tablet lacked the end of its log, this tablet lacks it too, and another tablet has yet to be compared. That lasts one sortie at most.

The newer view is not shown early, since it may lack an acknowledged hole. Restoring first the tiles that the sortie has written is not built: a resurvey writes nearly all.

Tests: `tests/viewer/freshness/test_superseded_views.py`, and `test_tablet_that_is_behind_marks_the_tiles_that_another_may_have_more_of` in `tests/missions/test_checkpoint_loss.py`.
