# An open garage with ribbed slabs was laid on its side

Found by an independent test of the input changes, before their release. A z-up OBJ with six decks of 20 x 10
m and ribs every 1.5 m was read with y up, as one floor with rooms of 1.4 m. The correct GLB got a false
warning.

**Cause.** Area and extent disagreed, so the room height decided. With open sides, the only finite gaps along
y are those between ribs and columns.

**Fix.** The room height overrules the area only if a room takes over 0.4 of the mesh's height, as in a
roofless storey. Otherwise the file is refused with `building.up_axis`. Choosing the axis with more enclosed
volume was considered and dropped: a roofless storey with an open side would then be misread. The cost is that
this garage needs the key, which the last release did not.

Still open, as in the last release: a z-up hall of 20 x 8 x 12 m is read with y up, since it has the shape of
a y-up hall 8 m high. No fix was tried (`test_hall_that_is_higher_than_wide_is_upright_or_refused`).

**Test.** `test_open_garage_with_ribs_needs_the_up_axis` in `tests/world/test_input_regressions.py`.
