# The independent checker counted any lost disk as a copy, and passed what it had not compared

A review of the project's records found four blind spots.

| Cause | Fix |
|---|---|
| Any replica that lost its disk after a submission counted as a copy, as did one that got the delta much later | A copy counts only on a replica that telemetry names as a member of that shard between the submission and the acknowledgement |
| One fault in the last 120 s turned off every progress check, and the exit code was 0 | Work from before the last 120 s without a fault is due. A later loss excuses only its own copy. With no such period, the exit code is 3 |
| A read or an acknowledgement of an unapplied version passed if enough deltas were stored | The checker replays a copy of the disks in which all entries are marked as applied, and compares ids and digests |
| It did not know epochs, so it could not judge a run with a recovery | It reads the epochs from the logs' terms, and replays archived logs in the same way |

A new option of `tilemesh replay` would have been shorter than the copy. We rejected it as a new feature.

## Wrong guesses

- That only reads name a version that a recovery has renumbered. A repeated acknowledgement does too, which failed four of four seeds.
- That `replay` gives each version to one delta. A recovery commits its survivor's uncommitted tail, and `replay` lists that under
  the old epoch, in which the other side had acknowledged other deltas. No client sees those numbers, so a superseded log's entry is
  accepted as well.

## Limits

Telemetry comes every 2 s, so membership is known no better than that. Only the fault search sees the moment of a sync. This change
was made with knowledge of the implementation, though the checker still imports none of it.

## Cost and tests

A run with a recovery or an unapplied version is replayed once more, and once for each generation of archives.
`tests/independent/test_members_and_epochs.py` and `test_stalled_shard_may_keep_an_acknowledged_delta_unapplied` plant each defect.
The fault search now applies the checker to every case with a recovery.

## Four looser checks

A later review found these. The first two have planted defects in the same test file.

| Check | Now |
|---|---|
| Any delta on an earlier epoch's base was exempt from the age limit | Some acknowledgement or stored entry must have it within the limit, unless a disk was lost after its submission |
| No order across epochs | Real-time order holds across epochs for each scout's deltas, and for those that a log has not restored. Two sides may still write at once |
| Any replica's configuration, however old, could excuse a recovery after the loss of floors | Only a shard's newest, and its survivors' newest |
| One recovery turned off the consensus search's checks of divergence in all shards | Only in that shard |

The fault search then showed a false alarm, with seeds 9330000 and 9330002 of its recoveries. The other side had applied a delta whose
acknowledgement was lost, and the scout had withdrawn it. A replica that was no longer a voter kept that superseded log without
archiving it, and the checker took it for a merge. It now exempts a log that ends before the refusal's epoch, as it did an archive.
