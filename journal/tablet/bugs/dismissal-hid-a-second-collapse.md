# A second collapse beside a dismissed one was never announced

**Found by** an independent test of the page in Chromium.

**Cause.** Adjacent changes merge, and a dismissed one returned only at twice its area. So 20 m² beside 30 m² stayed dismissed.

**Fix.** It also returns once it has grown by 2 m², the area from which a change is announced.

**Cost.** A collapse that is dismissed while scouts are still mapping it returns more often.

**Test.** `test_growth_of_a_dismissed_change_is_announced` in `tests/viewer/page/test_outdated_answers.py`, which failed before.
