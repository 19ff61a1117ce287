# A returning replica restored a fallen slab over a hole that the tablet showed

**Found by** an independent test of the operator's recovery, on separate processes.

**How it showed.** One member was away from before a collapse. The scouts mapped the hole, the shard's other holders were lost, and
the operator recovered. The hole survived in the tablet's merged view. When the first member returned, 43 of 197 and 44 of 150 fallen
cells were occupied again, some on tiles shown as current.

**Cause.** A view has no observation times, so `compute_view_difference` dated its free cells `UNTIMED`, or by the survivor's old
state. The restored deltas from before the collapse have real ticks, which were later.

**Fix.** `RestoredView.observed_s` is the time of the view's newest evidence, which the feed sends with each view. It dates the view's
free cells and retractions. A restarted tablet uses the time at which it stored the view.

That alone left 3 of 41 fallen cells occupied in the test (37 before), and 7 of 197 on separate processes: the ordering trusts only
wide gaps. A twin also remained: an old delta's free cells removed all 11.1 m² of the view's rubble. So a `RestoredDelta` now names
its `original_version`, and the leader sets `is_in_view` if its log has merged a view of that epoch and at least that version. Such a
delta loses its sites in cells that were freed since, and its free cells that are occupied. The flag is part of the log entry, so
replicas and the audit agree on it. On separate processes, 1 of 197 fallen cells was then occupied again, and on a shifted
mission 3 of 43, which failed the test. Those cells had been retracted to unknown, not to free. The view includes the delta, so a cell
that it does not have as occupied was retracted since, and such sites are now dropped too.

**Options.** The tablet's `tile_visits` also rises when a scout only flies past, so it would overrule that scout's backlog. Dating the
view's surface as late would let a slab overrule a hole that is still in a backlog.

**Cost.** One integer per merged view, and two per restored delta. The time is the whole tile's, so surface that was observed before it, in cells that the view
has as free, is dropped until a scout sees it again. Missions without a recovery merge no view.

That loss, and an older backlog's removal of rubble that only the view had, have [their own entry](../../model/bugs/merged-view-and-backlog-lose-rubble.md).

**Tests.** `test_restored_deltas_keep_a_hole_of_the_tablets_view_open` in `tests/nodes/recovery/test_restoration.py`, and
`test_only_a_newer_delta_closes_a_hole_of_the_view` in `tests/model/test_restored_views.py`.
