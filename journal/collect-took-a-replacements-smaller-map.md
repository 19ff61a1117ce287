# `collect` took the smaller map of a dead tablet's replacement

**Found by** an independent test of the operator's tools.

**How it showed.** On four loopback hosts, the tablet's host was killed with 82 tiles, and its replacement was stopped with 28. Only the second disk was collected.

**Cause.** `collect` took one whole disk, and compared the data only of boots that overlapped.

**Fix.** The last disk stays, but each tile of which another source ends at a higher version, or at more detail of the same, gets that source's views with their arrival times. That run now has 83 tiles, and a clean audit. The statuses remain the last tablet's, so its exports still say that tiles may be older.

**Rejected.** Taking the fuller disk loses what only the replacement has received, here one tile and 21 versions, and such a version may be a collapse. The audit also refuses a disk that is older than its telemetry.

**Cost.** With several tablets, each database is copied and read once more; not timed. The scores are then those of the combined map, which no one tablet showed. If the last disk is damaged or missing, nothing is added, since a rewrite would hide the damage; `collect` then warns.

**Tests:** `test_each_tile_is_taken_from_the_tablet_with_its_newest_view` and the two after it in `tests/cli/test_concurrent_tablets.py`.
