# A full replica counted as healthy once nobody wrote to it

**Found by** `test_replicas_with_full_disks_cannot_save`, after a change elsewhere had shifted its mission.

**Cause.** "Disk failing" ended 30 s after the last failed write, so `can_save` became true with nothing saved.

**Fix.** After a failed write, it also lasts while under 32 kB of flash are free.

**Cost.** Such a replica queries its page counts for each position report.

**Test.** `tests/viewer/freshness/test_impaired_replicas.py`, which failed before.
