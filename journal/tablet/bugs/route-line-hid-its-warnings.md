# A route's line showed one drop, no hazard, and a floor that it did not reach

**Found by** an independent test of the page on `field-demo`.

**How it showed.** Only the first spot beside a drop had a ring. Floor 1 said "To floor 0" on a route that only climbed. On a phone, a green line ran
through a hazard, and the card's warning was scrolled out of sight.

**Cause.** The API returned one point for each kind of warning. And on stairs, points alternate between the plans of two floors, so each change became a label.

**Fix.** A route lists its stretches that are unverified, beside a drop or by a hazard, and the line draws and labels each. `route_line.js` keeps a part that returns to
its plan, without reaching the other floor's level, in one segment.

**Tests.** `tests/viewer/page/test_verification.py` and `test_verification.py`.
