# A second epoch during the tablet's view merge froze those tiles on the tablet

**Found by** an independent test of the operator's recovery, on separate processes.

**How it showed.** The survivors fell silent while the tablet merged its views, and the operator recovered again. 100 s later, 4 and
14 tiles were still stale, and 112 and 192 acknowledged deltas had not reached the tablet.

**Cause.** `ViewRestorer` repeated its pending `RestoreRequest` with the epoch in which it was created. A leader ignores a request of
another epoch, so it was never answered, and the tablet went on deferring every view of those tiles.

**Fix.** A view of a later epoch discards the pending request, and the next poll creates a new one. The replicas' `Restorer` already
starts anew in each epoch. Answering the old request was no option: the reply must say that this epoch's log has the view.

**Cost.** One more request per epoch. A view that the log already has is recognized by its id, and is not merged twice.

**Test.** `test_tablet_merges_its_views_after_a_second_epoch` in `tests/nodes/recovery/test_restoration.py`.
