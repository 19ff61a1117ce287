# One flipped digit in a telemetry file could skip the mission

**Found by** a reading of the code for restarts, and shown by a unit test only.

**Cause.** No host starts before the last time in its telemetry, and all others follow it. That line has no checksum, so 114 s could read as 914 s.

**Fix.** A node's last time counts only up to 6 s beyond the one before it. Records are 2 s apart.

**Cost.** A host with a slow clock that crashes within 2 s of a start or a long pause resumes from the earlier time, until it hears another.
A file with a single record is still believed.

**Test.** `test_flipped_digit_in_a_telemetry_time_skips_no_mission_time` in `tests/runtime/files/test_line_files.py`, which failed before.
