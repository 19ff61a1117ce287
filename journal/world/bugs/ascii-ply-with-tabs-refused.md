# An ASCII PLY with tabs was refused

Found by an independent test of the input changes, before their release. The message was "True is not in
list".

**Cause.** The pattern for `property` lines accepted only spaces and no indentation, and a list's length had
to be written as an integer.

**Fix.** The pattern accepts tabs and indentation, and a length may be written as `3.000000`.

**Test.** `test_ascii_ply_with_tabs_is_read` in `tests/world/test_input_regressions.py`.
