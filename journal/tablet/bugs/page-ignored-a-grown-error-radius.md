# The page kept verified floor after its error radius had grown

**Found by** a reading of the code. **Fixed.**

**How it showed.** A larger radius shrinks the verified floor, but the page requested neither its plan nor its route again.

**Cause.** Its cache keys held only the tiles' sequences.

**Fix.** They hold the radii too.

**Test:** `test_plan_and_route_are_requested_again_once_an_error_radius_grows`.
