# A route crosses a missing top tread without a drop warning

**Open. Found by** an independent test of routes, on real processes.

**How it shows.** Five concrete flights between parapets each lack their top tread: a slot of 0.28 x 1.5 m over a fall of 2.6 m. On two seeds, 3 and 1 of the five routes crossed it with no drop stretch.
They were unverified, as nearly all stairs are. With the eighth tread missing instead, every route was refused or warned.

**Cause.** Not traced. In most of those cases, the plan shows the slot as free floor. On an exact map of boxes with such a slot, the planner warns. So the landing's mapped surface probably covers the slot. No fix has been tried.

**Test.** `test_route_over_a_missing_top_tread_is_refused_or_warns_of_the_drop` in `tests/viewer/navigation/test_missing_tread.py` is an expected failure: two of its five routes have no warning.
