# A route crossed a knee-high rail beside a step

**Found by** a test on an exact map, written to check [the fix for slab edges](slab-edges-closed-aisles.md), and then in flights.

**How it showed.** A route passed through a rail 0.55 m above the floor, within 0.45 m of a step of 0.2 m.

**Cause.** `_remove_obstructed_floors` measured a surface under 0.6 m from the highest neighbouring floor, as it must on stairs. Beside a
step, that is the step's top, or the smoothed floor before it.

**Fix.** Where the ground within three pixels spans under 0.45 m, there are no stairs. Two adjacent pixels of surface are then a barrier if
they rise 0.45 m above the lowest neighbour and 0.2 m above the highest.

**Tried.** Without the test for stairs, the rule removed 11 nodes on `field-demo`, and none with it. Demanding three pixels in a line, as on stairs,
left one rail open at its end.

**Result and cost.** The rule was tuned on these flights, with 30 rails of 0.48 to 0.65 m beside steps of 0.12 to 0.35 m:

| Rails that a route crosses | At 20 s | 40 s | The end |
|---|---|---|---|
| Before | 10 | 5 | 3 |
| After | 6 | 1 | 0 |

In three later flights the fix changed nothing: of eleven rails, one of 0.50 m is crossed at the end, both before and after.
The three early crossings that were examined led through parts of a rail that were not mapped yet. Six bare steps, twelve solid stairs and 88
sampled targets on `field-demo` keep their routes.

**The plan** had the same mistake, and now has the same rule. Of 41 rails, 15 had a walkable passage of two pixels on the final plan, and 3 have.
Seven bare steps stay open, and 40 buildings lose 4 of 248,305 walkable pixels.

A later independent test flew 96 rails of 0.5 to 0.65 m and 144 doors on steps. The rule lowered the rails that are crossed at the end from 15 to 6,
and closed two doors of 0.8 and 0.9 m, where one pixel of the step's riser was mapped 0.2 m too high. Demanding that the second pixel be over 0.45 m
too, or that there be three, opened both doors and one more rail, so the rule stays. Three of the six are 0.56 to 0.64 m high, beside steps of 0.3 m or more.
`test_narrow_door_on_a_step_with_stray_patches_has_a_route` is an
expected failure.

**Rails that passed for stairs.** In two of those six, probe lines met the rail or the foot of a wall, and took it for floor. The ground then spanned over 0.45 m, so the
weaker rule for stairs applied. Routes now judge the ground after a morphological opening, as the plan does. On the same flights, 4 of 96 rails are crossed at the end instead of 6,
and 8 instead of 10 at 30 s. None of 72 doors changes. Of 4,994 targets on 223 stored maps, the same 3,976 have a route; six routes on one collapsed map change their length.
The test is `test_no_route_crosses_a_low_rail_that_the_probe_lines_take_for_floor`. The other rule for doors still opened two doors and one rail.

**Rails that are mapped too low.** The model has parts of a rail of 0.5 m at 0.4 m, which a person may step over. A low rail now continues through adjacent pixels
of over 0.35 m. Of the 96 rails, 3 are then crossed at the end and 6 at 30 s; of the first 41, none at the end. It closes one more of the 72 doors. On the 223 maps,
only four targets behind a true rail lose their route. `test_no_route_crosses_a_rail_whose_top_is_partly_mapped_too_low` passes.

**Open.** A low rail that is mapped only in parts. `test_no_route_crosses_a_low_rail_of_which_only_single_patches_are_mapped` is an expected failure.

**Tests.** `test_no_route_crosses_a_rail_beside_a_lower_platform` and `test_low_rail_closes_a_step_that_is_open_without_it` in
`tests/viewer/navigation/test_rails.py`.
