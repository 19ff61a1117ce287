# The audit reported a replica's restored view as invented content

**Found by** an independent test of the recovery fixes. It was a regression of the [repair of a lone log](../../replication/bugs/lone-log-lost-deltas-behind-a-gap.md).

**How it showed.** A replica with corrupt entries returned after a recovery, and an intact one after it. Every acknowledged delta was
applied, but the audit failed with "tile N has merged version V, which nobody read".

**Cause.** The audit took every `RestoredView` for the tablet's, which must have been read. `GapCloser` creates one from a stored
tile, with the id that the tablet would use, and nobody need have read that version.

**Fix.** Such a view has `is_from_replica`. Its version must have been read or acknowledged, or be within the count of the tile's
submitted deltas and earlier views. The rule for the tablet's views is unchanged.

| Option | Why it was rejected, by reasoning |
|---|---|
| Accept any view of an acknowledged version | It weakens the check of the tablet, and a replica can apply a delta whose acknowledgement is lost |
| Require a superseded log that produces the version | The view exists because that log is incomplete |
| Give the view the replica's id | The shared id keeps one version from being merged twice |

**Cost.** One more field in each restored view. A mission without a recovery has none.

**Test.** `tests/nodes/recovery/test_restoration_audit.py`. It also requires a violation for the same view from the tablet, and for an impossible version.
