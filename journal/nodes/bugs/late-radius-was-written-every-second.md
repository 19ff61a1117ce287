# While acknowledgements were withheld, a scout wrote one error radius every second

**Found by** an independent test of one flight's core.

**How it showed.** On one floor, with the tablet out of range, a scout corrected an odometry error of 1 m. By 900 s, 711 of its 1,129 deltas were copies of that tile's radius. Each raised the version, and stayed in its memory.

**Cause.** The radius stayed due until its acknowledgement, but a withheld delta frees its tile at the commit.

**Fix.** It is done at the commit, and becomes due again if that delta is refused later.

**Test.** `test_late_error_radius_is_written_once_while_it_is_withheld` in `tests/nodes/scout/test_verification_writer.py`, which failed before.
