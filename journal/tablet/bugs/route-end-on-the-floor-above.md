# A route to a high point of a room ended on the floor above

**Found by** an independent test of the HTTP API, with `z` of 2.0 and 2.5 m in a closed room of a 3 m storey.

**Cause.** A drone hovers 1 m above its target, and a person's surface may be 0.6 m above the tap. Neither looked for a slab.

**Fix.** No slab's top may lie between the tap and a goal. The test is in the goal's column, since a tap on a wall has no
free cell in its own. A drone may now hover below a target on the ceiling. Both requests are refused; no cost was measured.

**Test:** `tests/viewer/navigation/test_route_ends.py`.
