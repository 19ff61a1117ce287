# A tablet disk from before a recovery made versions fall, with every shard in reach

**Found by** an independent test that checked a record of clients' requests.

**Cause.** The tablet acknowledges a view of a new epoch, but stores it only once its own has been merged. The leader's next status
therefore named no missing tile, which ended the wait after the restart.

**Fix.** A tile whose newest received view is not stored stays outdated, whatever the status says. That alone was not enough: the merge
could outlast the 20 s timeout, so its steps now count as progress.

**Cost.** Programs wait for the merge.

**Test.** `tests/viewer/restart/test_rollback.py`, which failed before.
