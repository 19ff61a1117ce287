# A route ignored a hazard on the stairs below the marker's floor

**Found by** an independent test of the page. A hazard placed on the route's line, on the lower flight, changed nothing.

**Cause.** The page draws the whole stair, but a hazard reached only one body height below its marker.

**Fix.** It also covers everything in the storey below that is above that storey's level, and ground under an opening.
Covering the whole storey would name hazards through a sound slab, which a test forbids.

**Cost.** Rubble in the storey below counts as stairs. In the mission that showed the bug, the route now takes another way.

**Test:** `test_hazard_covers_the_stairs_below_its_floor` in `tests/viewer/navigation/test_routing.py`. An older test had required
the wrong answer for a marker over the lower flight; its marker now stands over the slab.
