# After a host was restored from a backup, the audit reported invented deltas

**Found by** an independent test of the operator's tools: 32 violations of promise 5 in a sound run.

**Cause.** The records between the backup and the disk's loss were gone. The check for missing histories looked only for an unknown
boot, and the backup knew the boot.

**Fix.** For a scout with an outage, a logged delta beyond its boot's last recorded sequence makes the run incomplete, with exit code 2.

**Cost.** A delta that a replica really invented for such a scout gives no verdict instead of a violation.

**Test.** `test_boot_whose_later_records_were_lost_with_its_disk_gets_no_verdict`, which failed before.
