# A recovery used versions again, blanked the map, blocked the scouts and dropped deltas that a disk still held

**Found by** the project's own manual, which documented the reuse; an independent test of the operator's tools; a test of the page in
a browser; and an independent test of consensus and storage.

## How it showed

- A tile went from "Free, 100%" to "Unknown, 35%" under the same version, although the dialog had said that the tablet keeps what it shows.
- Busy tiles took 0 deltas in the 110 s after a recovery. A write begins with a read at the highest version that the scout has
  seen, and only a write could have raised the version.
- A tablet that had confirmed a higher log index got no feed at all.
- Members that were only cut off archived their longer logs on their return, and nothing read an archive. Entries that they had
  stored but not yet seen committed were truncated without one.

## Cause

A recovery forks the history, and nothing named the fork. Versions and log indices were plain counts.

## Fix

1. **Epochs.** A version is `1,000,000 * epoch + count`, and so is the log index that clients see. Every existing comparison, in
   scouts, the tablet and the browser, then does the right thing: reads are served, and deltas on earlier bases are stale and rebased.
   An epoch is a range of 65,536 terms, so the log needs no new entry for it, and logs of earlier releases are all in epoch 0.
2. **Restored deltas.** A replica with an archived log, or a log that ends in an earlier epoch, asks the leader which ids it lacks,
   replays those tiles, and sends each delta with its base view. The outcome records make that exactly once. Archives are numbered and
   kept, and the job stores no progress, so it runs again after a restart or another recovery. A leader announces its epoch to all
   replicas in turn, since the two sides may have no voter in common.
3. **Restored views.** The tablet keeps a view until the shard has merged it. The merge is three-way, against the tile's state at
   the recovery, which replicas keep for that purpose.
4. A shard passes a later epoch that only a reader has seen, since that epoch's replicas may all be gone.
5. The audit replays epochs, and checks reads against superseded logs too. An exploring tablet gives recovered tiles new rounds of
   its search for gaps.

## Options

Only the design above was built. These were rejected on paper:

- *Skip the lost versions.* Nobody knows how many the other side has used, and it may still be writing.
- *Let the tablet overlay its old view.* The tile would never change again, or a wipe would blank it.
- *Submit an archived delta as it is.* Its entropy coding depends on its base, which the new log does not have.
- *Merge a view as a delta on a blank base, with one time.* A late time closes holes that were seen since; an early one drops rubble in
  space that the older state has as free. The ancestor state gives a bound for each cell.

## Wrong guesses, which the new search found

- The survivor's uncommitted entries are applied before the new epoch begins, so they got versions that the other side had given to
  other deltas (8 of 100 seeds). Now nothing is readable until the epoch is applied, and acknowledgements name the current epoch.
- A leader that had not yet applied its epoch logged a delta on an earlier base, only to refuse it. `recover` would have counted that
  entry as a copy (1 of 400 seeds). Such a delta now waits.
- A replica that archived its log took a new copy id, as after a lost disk. Two at once left the recovered shard without a quorum for good
  (2 of 300 seeds). It has forgotten no vote, so it now only takes a new nonce, as after a restart.
- Two failures were the search's own. It forced a recovery once, and an armed power loss discarded it; it now repeats it, as the tablet
  does. And it did not count a second copy that had just moved to an archive.

## Measurements

`field-demo` in the simulator, with three of five replicas destroyed and every stall approved from 115 s. The code changes the runs'
timing, so one seed does not lose the same entries before and after.

| Code | Seed, fault | Entries lost | Cells of the tablet that became unknown |
|---|---|---|---|
| Before | 23, at 40 s | 76 | 268 of 23,113 |
| Before | 23, at 46 s, tablet wiped at 260 s | 106 | 390 of 34,555 |
| After | The same two | 0 and 0 | 1 and 2 |
| After | 24, at 42 s | 136 | 10 of 27,543 |
| After | 25, at 46 s, tablet wiped at 260 s | 84 | 9 of 39,174 |

Without a recovery, a replicated entry costs one more bit. After one, the tablet gets each tile of the shard again, a changed tile
keeps one more snapshot, a contradicted log stays on the flash, and the leader sends one announcement every 3 s while some replica is
not its follower.

## Tests

`tests/nodes/recovery/test_operator_recovery.py`, `tests/replication/test_override.py`, `tests/replication/recovery/test_search.py` and
`tests/model/test_restored_views.py`.
