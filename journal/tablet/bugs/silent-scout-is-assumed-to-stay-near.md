# Tiles stayed current while a scout out of range mapped them

**Found** by an independent test of the page's warnings. 116 s after one of three scouts dropped out, all 96 tiles were current or
"not mapped yet". On its return, 42 got new versions.

**Cause.** The viewer assumed that a silent scout stays within 12 m of its last position, until another scout passes there.

**First attempt.** A radius that grows by 1 m/s failed three cases of `tests/viewer/freshness/test_tile_states.py`, which require that "cut off" stays local and ends.

**Fix.** "Cut off" stays local, but the tiles of the whole floor are stale if the scout was flying, each until another scout has been near it.

**Cost.** The tablet cannot tell a destroyed scout from a silent one. On `field-demo` seed 41, which loses two scouts in its first 35 s,
17% of the tiles were stale at the end. Two missions before the fix ended with none.

**What remains.** The scout may change floors, or see a tile after the other's visit. Covering those would leave no tile current after any loss.

**Test.** `test_tiles_that_only_a_silent_scout_has_seen_are_untrusted` in `tests/viewer/freshness/test_warnings.py`, which failed before.
The cost is an expected failure in `tests/viewer/test_destroyed_scout.py`. The tablet receives the same from a destroyed scout as from one
out of range, so no rule on it can clear the first and keep the second stale.
