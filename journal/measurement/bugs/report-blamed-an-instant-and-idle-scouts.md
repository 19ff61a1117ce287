# The report blamed a wait of an instant, and did not name `duration_s`

**Found by** an independent reading of `report.html`.

- A wait "from 14 to 14 s" was a possible cause, which made the binding limit unknown. A wait below the scores' resolution of 5 s no longer counts.
- Scouts land before `duration_s`, and so were said to have "landed with flight time left". Those that land in its last 30 s now count as stopped by it.

**Tests:** `test_wait_of_an_instant_is_no_possible_cause` and `test_report_says_that_the_duration_stopped_flying_scouts`.
