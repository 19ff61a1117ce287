# A route took up to 20 s in a building of twelve floors

**Found by** repeating the manual's measurement on `pollard`.

**Cause.** The [check for a wall beside the start](route-start-behind-a-wall.md) sampled lines to the anchors of all floors, and only then
dropped those beyond 3 m.

**Fix.** It drops them first. A search of the whole map fell from 4.7 s of CPU time to 0.34 s. With one browser, and a load
of about 50 on 32 cores, a person's route on the page took a median of 19.2 s before, and 0.73 s after.

**Test:** `test_start_is_checked_only_against_anchors_within_its_radius` in `tests/viewer/navigation/test_routing.py`.
