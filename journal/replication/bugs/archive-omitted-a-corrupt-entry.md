# An archive omitted a corrupt entry, and its log's later deltas were never restored

**Found by** an independent test on separate processes. One bit of an entry flipped while its replica, the last holder of the log, was cut
off during a recovery. After its return, 20 of 60 acknowledged deltas were missing for good, although the parity was intact.

**Cause.** Only a starting replica used parity. A running one copied the intact entries to the archive, and deleted the log with its parity.
The restorer stopped at the missing entry. It also stopped at an entry that became corrupt in an archive, which the scrubber does not read.

**Fix.** A log is read whole before it is archived, so a corrupt entry restarts the service, which rebuilds it or treats it as a gap.
Every archive is made after a repair from parity, and the restorer rebuilds an entry that it cannot read. The same script then lost none of 61.

**Cost.** Archiving reads the log twice more.

**Tests.** `tests/replication/recovery/test_superseded_logs.py`.
