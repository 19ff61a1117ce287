# A corner window laid a mesh on its side

**Found by** an independent test of the input fixes. A warehouse with one window of 2.1 x 1.15 m at a corner was read with y up, without a warning.

**Cause.** With the side wall as its floor, that window is a doorway. One doorway decided the axis and skipped all other checks, whatever the gates and wider doors showed.

**Fix.** Doorways select y or z only with over twice the walkable passages of the other axis, and need three passages to overrule the proportions. A hall with passages for both axes is refused.

| Seeded meshes, in metres | Before: right, refused, wrong | After |
|---|---|---|
| 48 with corner windows in the gables | 2, 35, 11 | 16, 31, 1 |
| 130 ordinary ones | 100, 29, 1 | 97, 32, 1 |

Over these and 195 other variants, a correctly declared axis is refused 3 times instead of 19. A wrongly declared one goes unnoticed 113 times instead of 136. The rule was chosen on the same meshes.

**A window as the only opening** equals a door, so a hall under 1.5 times as wide as high is refused if its one or two passages are all within 1.6 m of a corner, a sill's height. Of 40 seeded halls with one such window, 7 were misread, and now all are refused. It costs a key for 2 of 260 ordinary meshes.

**Still open.** With a wider ratio the window still passes for a door, and the same holds in rooms under 4.5 m. A stair hole of a door's size, or a tall window up to the ceiling, can also get a mesh refused with the key to set. Ignoring such doorways if another axis has more passages and lower rooms loaded 13 more meshes, but misread 3 more of 130 with x up or inverted, so it was not kept.

**Tests:** `test_corner_window_does_not_turn_a_hall` and the expected failure `test_stair_hole_does_not_pass_for_a_door` in `tests/world/test_seeded_buildings.py`.
