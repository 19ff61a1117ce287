# A route's width ignored its first and last metres

**Found by** an independent test of the map. From inside a corridor of 0.8 m, the tightest spot was 2.0 m.

**Cause.** The width is that of the widest body with a route, and that body chose its own start within 3 m. It could
likewise stop short of a corridor at the target.

**Fix.** The width is also at most the shortest of four chords through each point of the route. Making the wide body begin
at the first point was considered, but a start beside any wall would then read as a narrow passage.

**Cost.** A start in a corner understates the width, and the corridor reads 0.5 m. Overstated widths fell from 133 to 5 in
[100 buildings](map-against-true-mesh.md); those were not examined.

**Test:** `test_width_includes_a_corridor_at_either_end` in `tests/viewer/navigation/test_routing.py`.
