# After Ctrl-C and a restart, open pages kept an old map as the final one

**Found by** an independent test of the operator's tools, in a browser.

**How it showed.** "Mission ended. This is the final map." stayed until a reload, with 43 of 408 versions and without a new victim.

**Cause.** Every orderly stop of the tablet announced the mission's end, as did the death of its supervisor. The page then ignored
every later status.

**Fix.** The supervisor says whether the mission has ended, and an interrupted host of a planned mission says no. The page also
accepts a later status of a running mission.

**Cost.** None.

**Test.** `test_interrupted_host_announces_no_end_of_the_mission` in `tests/runtime/hosts/test_host_restarts.py`, which failed before.
