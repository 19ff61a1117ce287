# After a recovery, `replay` gave an acknowledged version to another delta

**Found by** the work on [the independent checker](../../testing/bugs/checker-blind-spots.md), which excused it.

**How it showed.** A leader with five uncommitted entries was killed, its successor acknowledged other deltas at those versions, and the
first was then recovered. `replay --json` listed the uncommitted deltas under the acknowledged versions. No client saw them so.

**Cause.** A recovery commits its survivor's whole log, and `replay` named each version by the epoch of its entry.

**Fix.** If a history gives a version to another delta or digest, that entry and the tile's later ones are listed in the recovery's
epoch, as clients see them. The tiles are still rebuilt from each log alone. Numbering by the survivor's commit index was rejected: a
follower learns of commits late, so deltas would often lose the version of their acknowledgement.

**A second path.** Seed 9470002 of the fault search with recoveries left a former member that had applied such an entry, but had no entry of the
recovery's epoch. A log now takes its numbers from the one with the latest epoch that continues it.

**Cost.** `replay` reads the histories of a run with a recovery. The checker no longer accepts a superseded log's entry for an applied version.

**Test.** `tests/nodes/recovery/test_replay.py`, which failed before.
