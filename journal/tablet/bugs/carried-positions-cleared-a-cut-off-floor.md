# Positions that a relay carried out cleared a cut-off floor

**Found by** a full run of CI, after another change had altered the flights of `test_partitioned_floor_is_cut_off_within_20_s_and_clears_within_10_s`.
"Cut off" vanished at 81 s, although the floor was partitioned until 95 s.

**Cause.** A relay flew down from the floor in search of contact, and reported at 79.3 s and at 79.9 s. Both reports held positions that it had received from scouts before it had contact.
The tablet discounted only the first report after an outage, so it took the second as proof of contact with the floor.

**Fix.** No position that a relay received before its first report after an outage ends a silence. On the failing commit, the floor then stays cut off until 101 s.

**Cost.** None in the two flights that were compared. Nodes send the same.

**Test:** `test_positions_in_a_relays_second_report_after_an_outage_end_no_silence`.
