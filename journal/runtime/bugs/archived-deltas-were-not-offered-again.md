# Archived deltas were never offered again

Independent tests of incidents found four cases on real processes:

| Case | Cause |
|---|---|
| Deltas that were restored after a recovery missed the next sortie | They were taken for an earlier sortie's, by the recovered log's first epoch |
| A recovery dropped 22 to 24 deltas of an earlier sortie | Tiles were compared once, and not in each epoch |
| After one tablet's loss, the survivor's floor fell from 407 to 53 m² | Deltas that a skipped sortie had restored were never offered, while the held view was dropped as if they were |
| A sortie mapped nothing | It started from a distant tablet's states, and that tablet was lost |

All came from inferring what a checkpoint lacks. The plan's [manifest](../decisions/manifest.md) now lists its deltas, and a tablet offers the difference whenever an epoch or an archive changes. Until they are
applied, their tiles are stale. The replicas are always loaded with the checkpoint that the sortie starts from.

Tests: `test_deltas_are_offered_again_after_a_recovery`, `test_deltas_that_only_a_skipped_sortie_has_restored_are_offered_again` and `test_tablet_marks_the_tiles_that_lack_its_archived_deltas` in
`tests/missions/test_checkpoint_loss.py`. `python -m testbed.faults.handovers` searches for more.
