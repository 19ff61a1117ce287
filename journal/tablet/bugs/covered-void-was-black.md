# An unexplored void under a fallen slab was black on a Complete floor

**Found by** an independent test of the map in new buildings, on real processes.

**How it showed.** A void of 110 m², 0.7 to 1.3 m high and with an opening of 2 m, was drawn as blocked. The floor was Complete, with no opening.
So was a floor with a partly seen office under a mezzanine.

**Cause.** A pixel without open space at the floor is blocked if its column has any occupied cell, here the slab's top. Blocked pixels count as explored.

**Fix.** `viewer/voids.py` finds the regions whose unknown cells lie between the floor and the first mapped surface. Such a region is unknown
on the plan, and unexplored, if it has 12 m² and touches a free cell, or if 30 m² of it are 1.5 m high. The second rule covers a closed office in a hall.

**The thresholds** are from the 26 such regions of 8 m² or more on Complete floors in stored flights. The solids under ramps and docks touched no free cell, and
had at most 15 m² of that height. Two regions on `field-demo` touched free cells, and had 8 and 9 m².

**Result and cost.** The three voids read 65% with a marked opening, the office 69%, and a hall with a lean-to 95%. In 5 of 40 seeded halls, the earth beside a
sunken floor is hatched instead of black, as are parts of one tunnel and one other building. [The counts of Complete floors](complete-with-a-sealed-flat.md#flats-that-no-ray-has-reached).

**Open.** A closed void under 1.5 m looks like a dock. [Ramps and thick walls](solid-ramp-counted-as-a-void.md) are exempt.

**Tests:** `tests/viewer/test_voids.py`, with expected failures for what is open.
