# A host whose clock was past the mission's end could not join it

**Found by** an independent test of [the fix for clock offsets](clock-offsets.md).

**Cause.** `read_config` compared the mission's end with the system clock before any other host was asked.

**Fix.** Such a host now asks every node's port for the mission time, and takes its start from the answer. Without one in 2 s it
refuses as before. Letting it start and synchronize as other hosts do was rejected: if none answered, its nodes would record times past
the end, and later move all hosts there.

**Cost.** The refusal of a finished mission can take 2 s longer.

**Test.** `test_host_whose_clock_is_past_the_end_joins_a_running_mission` in `tests/runtime/hosts/test_disk_and_clock_faults.py`, which failed before.
