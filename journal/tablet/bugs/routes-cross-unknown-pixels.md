# Routes cross pixels that the plan shows as unknown

**Found by** an independent test of the map, in 17 of 93 routes. **Reduced.**

**Cause.** The planner infers floor from an underside and in cracks, and the plan does not. The plan also hides the last pixel before a gap. Such stretches are always unverified, but cost no more than mapped floor.

**Fix.** Each move on inferred floor costs a detour of four moves. In 103 routes on four seeds of `field-demo`, those whose body touches an unknown pixel fell from 42 to 31 on level floor, and from 44 to 30 on slopes.
The routes are 1% longer. A higher cost would send a person up a fallen slab instead of stairs that were seen from below.
Without the inference, such stairs have no route, and the operator cannot send scouts to them.

**Test:** `test_route_avoids_floor_that_was_seen_only_from_below`.
