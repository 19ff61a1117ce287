# After a Wi-Fi outage, a live page kept its route through a new hazard for 85 s

**Found by** an independent test of the page in Chromium.

**Cause.** The page sends one route request at a time, and one whose connection was lost waited out its timeout of 120 s. The plan,
the changes and the progress had the same flaw.

**Fix.** The page aborts its pending reads when the status fails, and again when it returns. The card also warns whenever the hazards
differ from those that its route was found for, which covers an outage too short for the status to notice. A shorter timeout would have
starved the first routes of a large map, which wait for decoding.

**Cost.** Aborted reads are sent again. Downloads are not aborted.

**Test.** `test_route_whose_request_is_lost_is_flagged_and_requested_after_the_outage` in `tests/viewer/page/test_outdated_answers.py`, which failed before.
