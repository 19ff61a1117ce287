# An upgraded site applied a delta twice

**Found by** an independent test of a site that the previous release had flown twice.

**How it showed.** With no fault, the next sortie restored one acknowledged delta again, and the audit reported it in two sorties.

**Cause.** A plan of version 5 has no manifest, so a checkpoint's deltas are found by replaying up to its digest. That tile's last delta had left the digest unchanged, and the replay stopped before it.

**Fix.** The replay matches the origin's version as well.

**Cost.** None.

**Test.** `tests/compatibility/test_lineage_without_manifest.py`.
