# A storey is Complete with one of its two flats unexplored (open)

**Found by** an independent test of the sample duplex, with an exploring swarm.

**How it showed.** The upper storey read 98.5% and Complete while 65 m² inside its mapped outer walls were unknown, on two of four seeds. That flat
is reached by its own stairs, which no scout climbed.

**Cause**, from reading the code. `viewer/readiness.py` counts unknown space only where explored space of the same floor opens into it.

**Why it is open.** No fix was tried. Counting all large sealed space would keep floors with a courtyard, a solid dock or an L shape from ever being
Complete. An opening in the ceiling of the storey below is the evidence to use.

**Test.** `test_floor_is_not_complete_with_a_sealed_flat_inside_its_outer_walls` in `tests/viewer/test_map_limits.py`, an expected failure.
