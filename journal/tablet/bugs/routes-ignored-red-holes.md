# Routes passed red holes without a warning

**Found by** an independent test of the map's answers: routes came within 0.33 m of 2 to 5 of 6 holes in the lowest floor, all red on the plan.

**Cause.** The plan had two sources of red that the planner lacked: holes at the bottom of the grid, and `DROP` verdicts on pixels without mapped floor.

**Fix.** Such holes become `DROP` verdicts (`add_bottomless_holes`), and `mark_drop_edges` reads verdicts beside a node. The planner's separate rim around `DROP` nodes is deleted.

A later test found the same on a deck under the lowest floor. The planner then takes the level of the surface in the lowest layer.

**Cost.** Ground of 1 m or less between two `DROP` verdicts is now a bridge, as it is between other drops.

**Tests:** `test_route_beside_a_red_hole_at_the_bottom_of_the_grid_is_flagged`, `test_route_is_flagged_beside_a_drop_verdict_on_a_pixel_without_floor`.
