# The audit lacked the logs of lost disks

**Found by** independent tests of the operator's commands and of the clients' record.

**How it showed.** A run that passed the audit on its only host failed it once collected, with 97 reads "which no log produces". After a full restore in a building of one floor, a wipe of the tablet gave 61 to 77 such reads.

**Cause.** `collect` omitted `lost-logs/`. And the earlier epoch's log existed only in the archive that the fault deleted.

**Fix.** `collect` merges the hosts' lost logs, and a `wipe`, `rollback` or `destroy` adds the tablet's archives to them first. They still count as no copy of an acknowledged delta.

**Cost.** A copy of the archives for each such fault.

**Test.** `tests/missions/test_lost_disks.py`.
