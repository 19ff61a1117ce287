# Tiles stay current while a scout out of range maps them (open)

**Found** by an independent test of the page's warnings. 116 s after one of three scouts dropped out, all 96 tiles were current or
"not mapped yet". On its return, 42 got new versions.

**Cause.** The viewer assumes that a silent scout stays within 12 m of its last position, until another scout passes there.

**Attempt.** A radius that grows by 1 m/s, with each tile cleared by its own visit, passes the test below. It fails three cases of
`tests/viewer/test_trust.py`, which require that a lost scout's warning stays local and ends: the tablet cannot tell a destroyed scout
from a silent one, so each loss would mark its whole floor. It was not kept.

**Test** (expected failure): `test_tiles_that_only_a_silent_scout_has_seen_are_untrusted` in `tests/viewer/test_trust_gaps.py`.
