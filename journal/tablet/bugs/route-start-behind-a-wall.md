# A route from beside a wall began on its other side

**Found by** an independent test of the HTTP API: five of five starts 0.25 m from a partition had a route out of a closed room.

**Cause.** The line of sight to the first node skipped the start's own cell, which can hold a whole wall.

**Fix.** Within that cell, each pixel's obstacle is tested. In the start's own pixel, only lines that lead away from its
centre pass. Refusing every start in an occupied cell would refuse most taps beside a wall.

Its twin was a route that began beyond a crevice: the sources' spread of 0.5 m was measured from 1 m up, which allows over
1 m on the ground. It now also holds horizontally. None of the five starts has a route; no cost was measured.

**Tests:** `tests/viewer/navigation/test_route_ends.py`, and `test_route_does_not_begin_beyond_a_crevice_beside_the_start`.
