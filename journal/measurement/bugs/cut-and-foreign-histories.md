# A cut or foreign history gave false violations

**Found by** the review of the audit's checks for incomplete directories.

**How it showed.** A history that ended early at a line's end, or one copied from another mission, made `audit` exit with 1 for a sound run.

**Cause.** Only its directory named the mission, and nothing stated a history's length.

**Fix.** Each history record names its mission, and each telemetry record has the count of history records that its boot has flushed.
The audit gives no verdict if a record is foreign or missing. A node refuses to start on a history that holds only foreign records.
One foreign record among its own may be a damaged byte, which must not keep a node down.

**Options.** The scout's count of acknowledged deltas is in the telemetry of earlier releases too, but it runs ahead of the history
while a call blocks the node, so a crash would look like a cut. A header line would not survive the merge in `collect`.

**Cost.** 29 bytes of disk for each history record, and none on the radio. Runs of earlier releases have neither field, and are judged
as before. Records after a killed boot's last telemetry, at most 2 s of them, are not counted.

**Tests.** Those of cut and foreign histories in `tests/evaluation/audit/test_incomplete_runs.py`, and
`test_single_history_of_another_mission_is_not_read` in `tests/runtime/files/test_node_files.py`. All failed before.
