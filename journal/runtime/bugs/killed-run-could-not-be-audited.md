# A run that was killed after its radios had stopped could not be audited

**Found by** a run of the full-size incident, which was ended with SIGTERM.

**How it showed.** `audit` refused it as incomplete, since replicas' disks were missing.

**Cause.** Only the record that a clean end writes said that they had ended with their radios.

**Fix.** `shutdowns/NAME.json` is written before such a disk is removed. `audit` and `collect` read it.

**Cost.** One synced file for each such replica.

**Test.** `tests/missions/test_lost_disks.py`.
