# After a rollback out of range, confirmed markers vanished without a warning

**Found by** an independent test of the page in Chromium.

**Cause.** `may_lack_markers` covered only a damaged file. The page dropped a hazard and routed through it.

**Fix.** It is also true from any restart until a replica has been in reach and [the holders have been read](routes-before-the-markers-returned.md).
An independent test showed that it must also outlast an interrupted read.
The banner, each route and the PDF say so.

**What remains.** If some replica is in reach but none of the holders, the warning ends: that looks like a mission without markers.
Waiting for every replica would keep it for good in any mission that has lost one.

**Cost.** The warning also shows after a crash that lost nothing.

**Test.** `test_missing_markers_are_announced_while_their_copies_are_out_of_reach` in `tests/viewer/test_marker_copies.py`, which
failed before. Its second case is the expected failure.
