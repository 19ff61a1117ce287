# A replaced tablet with a slow clock and a late link used marker ids again

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** The spare's clock was 600 s slow, and its link came up 4 s after its start. A new victim got id 1 and revision 1,
and a conditional `DELETE` of the earlier note removed it. `status` answered 200 with fallen versions.

**Cause.** The tablet inferred a restart from the mission time at its boot, which was still 0.

**Fix.** It also counts as restarted if its disk lacks the records that `plan` writes, or if its time skips from the launch. It then
fetches its versions and reserves its ids anew. While the time is unknown, the ids start at a random number from 200 to 500.

An independent test found two faults in the first version (`tests/viewer/restart/test_resync.py`). Its range began at 400,000, so no
later restart reserved anything. And an old disk resumes from its own last time, so a skip during any resync now begins it again.

**Cost.** A pause that begins in the first 5 s counts as a restart, with about 10 s of 503, as
[every long pause must](confirmed-marker-writes-were-undone.md). Ids can collide if over 200 markers were added. A spare that starts from an unused copy of the launch disk, against the manual,
is a first boot until it hears another host.

**Test.** `tests/viewer/restart/test_replacement.py`. Its three cases of a restart failed before.
