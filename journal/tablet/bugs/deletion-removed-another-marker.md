# After Move markers, a deletion removed another marker

**Found by** an independent check of recorded incidents. Two tablets issued id 45. After the merge, `DELETE /api/markers/45` of a note removed a victim.
It may also explain a saved marker that once ended deleted with no recorded request; that run was not kept.

**Cause:** numbers were ids, and the older marker took a repeated one.

**Fix:** [ids are hashes, and blocks have one owner](../decisions/marker-ids-and-numbers.md). **Cost:** `id` no longer equals `number`.

**Tests:** `tests/viewer/markers/test_numbers.py`, `test_merging.py`, and the search over recoveries in `tests/replication/test_registers.py`.
