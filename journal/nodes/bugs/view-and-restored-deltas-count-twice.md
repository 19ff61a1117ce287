# After a recovery, the same evidence was merged as the tablet's view and as restored deltas

**Found by** an independent test of the operator's recovery, on separate processes.

**How it showed.** Replicas were down, the operator recovered, and they returned. With no new delta, 9 of 18 tiles had 2.6 to 3.7
times their evidence weight.

**Cause.** The log applied the `RestoredView`, with a weight of 4 per patch, and then added each `RestoredDelta` behind it. In the
test, a shard's weight rose from 982 to 3,566.

**Fix.** A view has the lowest weight, 1. A restored delta that a merged view includes (`is_in_view`) still refines distances and
colours, but each patch keeps the larger of the two weights, not their sum.

**Options.** Skipping such deltas would lose what a coarse view lacks. Subtracting the view's weight needs a record of which patches
came from it, which would change the tile format.

**Cost.** A restored tile can have less weight than before, so new evidence moves it sooner. A delta that is restored before the view
is merged is not marked, and the view then adds 1 per patch.

**Test.** `test_restore_counts_evidence_once` in `tests/nodes/recovery/test_restoration.py`.
