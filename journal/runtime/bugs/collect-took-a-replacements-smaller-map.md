# `collect` took the smaller map of a dead tablet's replacement

**Found by** an independent test of the operator's tools.

**How it showed.** On four loopback hosts, the tablet's host was killed with 82 tiles, and its replacement was stopped with 28. Only the second disk was collected.

**Cause.** `collect` took one whole disk, and compared the data only of boots that overlapped.

**Fix.** The last disk stays, but each tile of which another source ends at a higher version, or at more detail of the same, gets that view, appended after the last record. One more status adds those tiles' error radii and changes, and marks a new version as outdated. That run now has 83 tiles, and a clean audit.

**What failed.** The first fix replaced such a tile's whole history, and left the statuses alone. An independent test showed that `--at-s` then gave 2 of the 9 tiles that the tablet had held, and that radii of 0.45 m read as 0.15 m.

**Rejected.** Taking the fuller disk loses what only the replacement has received, here one tile and 21 versions, and such a version may be a collapse. The audit also refuses a disk that is older than its telemetry.

**Cost.** With several tablets, each database is copied and read once more; not timed. The final map is a combination that no one tablet showed, and earlier times show only the last disk. If that is damaged or missing, nothing is added, since an older view could hide the damage; `collect` then warns.

**Tests:** `test_each_tile_is_taken_from_the_tablet_with_its_newest_view` and the three after it in `tests/cli/test_collect_conflicts.py`.
