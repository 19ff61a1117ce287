# An open page lost "Changed" when a wiped tablet refilled quickly

**Found** by an independent test in Chromium. The banner vanished from a page that stayed online, and from one that was offline.

**Cause.** The page kept an unlisted change only if tiles were rolled back at that instant, or none of its tiles had a newer version.
Scouts keep writing at a collapse, and the tablet can refill before the page requests the changes.

**Fix.** The status has `history_start_s`, the arrival of the oldest stored view, and the page keeps every older change. It also
marks a change as soon as one of its tiles is rolled back. A page that is offline throughout a rollback to an older disk has neither
signal.

**Tests:** the two `test_change_stays_*` in `tests/viewer/freshness/test_warnings.py`.
