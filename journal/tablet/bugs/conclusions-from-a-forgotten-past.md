# A wiped tablet drew conclusions from what it had forgotten

**Found by** a test of the page on `field-demo`, seed 1.

| After a wipe, the page said | It now says |
|---|---|
| A mapped, partitioned floor is "not reached yet" | Cut off, with no contact since the restart at T |
| Destroyed scouts were "never heard" | Not heard since the restart at T |
| "0%", "No route" and "No replica is in contact" | Unknown, until it has listened for one timeout and has the floor's tiles |
| On the time slider, no replica was in contact before the wipe | The record was lost |

**Cause.** An empty table meant both "nothing has happened" and "I have forgotten".

**Fix.** The status has `restarted_s` and `is_roster_complete`, and every statement about silence names its start.

**Tests.** `tests/viewer/page/test_tablet_restart.py` and `tests/viewer/freshness/test_observation_times.py`.
