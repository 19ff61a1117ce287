# A joined scout's unanswered delta was merged twice across the handover

**Found by** an independent test of the fix that [keeps samples through the handover](handover-dropped-samples.md), on real processes.

**How it showed.** A joined scout sent a delta and got no answer before the radios stopped. One tablet archived it, while the one that prepared the next logs was out of range.
The scout fitted the same samples again under a new id, the first tablet restored the old delta, and both were applied: 22 of 133 deltas in one run. The audit passed, since the ids differ.

**Cause.** The handover kept the samples of every delta that was not known to be committed. The read before the new write was the only guard, and a restored delta can arrive after it.

**Fix.** It keeps a delta's samples only if the payload never left the scout. Those of a refused delta are back in the buffer, and are kept too.

**Cost.** If no log holds a sent delta, its samples are lost, as all were before. It was never acknowledged. Untried: restoring it under its old id, which would keep them.

**Test.** `tests/nodes/scout/test_handover.py`.
