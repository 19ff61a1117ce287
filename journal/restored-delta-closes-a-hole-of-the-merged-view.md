# A returning replica restored a fallen slab over a hole that the tablet showed

**Found by** an independent test of the operator's recovery, on separate processes.

**How it showed.** One member was away from before a collapse. The scouts mapped the hole, the shard's other holders were lost, and
the operator recovered. The hole survived in the tablet's merged view. When the first member returned, 43 of 197 and 44 of 150 fallen
cells were occupied again, some on tiles shown as current.

**Cause.** A view has no observation times, so `compute_view_difference` dated its free cells `UNTIMED`, or by the survivor's old
state. The restored deltas from before the collapse have real ticks, which were later.

**Fix.** `RestoredView.observed_s` is the time of the view's newest evidence, which the feed sends with each view. It dates the view's
free cells and retractions. A restarted tablet uses the time at which it stored the view.

**Options.** The tablet's `tile_visits` also rises when a scout only flies past, so it would overrule that scout's backlog. Dating the
view's surface as late would let a slab overrule a hole that is still in a backlog.

**Cost.** One integer per merged view. The time is the whole tile's, so surface that was observed before it, in cells that the view
has as free, is dropped until a scout sees it again. Missions without a recovery merge no view.

**Tests.** `test_restored_deltas_keep_a_hole_of_the_tablets_view_open` in `tests/nodes/test_restoration_after_recovery.py`, and
`test_only_a_newer_delta_closes_a_hole_of_the_view` in `tests/model/test_view_merge.py`.
