# A year in a bag's name was taken for a part number

Found by an independent test of the input changes, before their release. A directory with only
`flight_2024.db3` warned that `flight_0` to `flight_2023` were missing.

**Cause.** Every series was expected to start at 0.

**Fix.** A lowest number over 999 implies no earlier parts. A lone `run_3.bag` still gets the warning, since
it may be the last of four parts.

**Test.** `test_single_bag_with_a_year_in_its_name_is_complete` in `tests/world/recording/test_bag_frames.py`.
