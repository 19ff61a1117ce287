# Routes passed through the gaps in a single mapped rail

An independent test of the map found it. On a Complete floor, a person's route crossed one or two of three rails of 30 mm.

**Cause.** The mapped rail had gaps of two or three pixels, and a person needs two. Some were free cells. Others were
occupied cells without surface, which the viewer freed pixel by pixel, as it does beside a wall.

**Fix.** A pixel is a rail if it is occupied, with free space above, below and on both sides. Up to three free pixels
between two such pixels along x or y are unknown, on the plan and for both travelers. A door or a gap in a parapet is not
affected, since its sides reach the ground.

**Tried.** With that rule alone, one flight still had a route between the rail's end and the wall, so four pixels of rail
now also close a gap before any obstacle. And a start beside a closed gap began its route on the far side, so the line
from the start stops at these pixels too.

**Result and cost.** Over six flights, 20 of 108 queries crossed a barrier before, and none after. A true opening in a
single rail is closed if its mapped width is 0.75 m or less. Five final maps of `field-demo` had 2 to 8 such pixels each,
and a person's route to every floor.

**Open.** A longer gap looks like a gate. Diagonal rails, and rails in the cell directly above the ground's, are not covered.

`tests/viewer/test_split_levels_and_rails.py` shows it; `test_no_route_crosses_a_diagonal_rail` has the expected failure.
