# Solid stairs have no route while their top tread is unmapped

An independent test of the map found it, and it is open. Stairs 1.5 m wide gave `no_connection` for up to 30 s while both
floors were Complete, on two of six seeds.

**Cause, as far as traced.** In one such map, the row of pixels at the stairs' head has no surface across the whole width,
although its cells are occupied. The cells below are free, or border the free space behind the stairs, so four of its six
pixels have their only ground about 3 m down. Why the surface is missing was not found.

**Options.** The finder disabled the detection of shafts, and the test for a drop under a crack, with no effect. Bridging
such a row was not built: the same pixels describe stairs that have come away from their landing, and a refusal is the
safer error.

`test_solid_stairs_have_a_route` in `tests/viewer/navigation/test_split_levels.py` removes that row from an exact map, and
is expected to fail.
