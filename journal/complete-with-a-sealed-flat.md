# A storey was Complete with one of its two flats unexplored

**Found by** an independent test of the sample duplex, with an exploring swarm.

**How it showed.** The upper storey read 98.5% and Complete while 65 m² inside its mapped outer walls were unknown, on two of four seeds. That flat
is reached by its own stairs, which no scout climbed.

**Cause.** `viewer/readiness.py` counted unknown space only where passable ground of the same floor opens into it. Rays up the stairwell had
left a few free cells in the flat, but no ground leads to them.

**Fix.** Enclosed unknown space of 30 m² or more is an opening wherever it touches a free cell.

**Result and cost.** That storey reads 61%. None of the other 239 floors in stored maps changes its share, and 180 of them stay Complete.

**Open.** A flat that no ray has reached still counts as solid. Counting all large sealed space would keep floors with a courtyard or a solid
core from ever being Complete.

**Tests.** `test_flat_that_was_glimpsed_up_its_own_stairs_is_an_opening` in `tests/viewer/test_readiness.py`.
`test_floor_is_not_complete_with_a_sealed_flat_inside_its_outer_walls` in `tests/viewer/test_map_limits.py` is an expected failure.
