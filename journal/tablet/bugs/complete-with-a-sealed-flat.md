# A storey was Complete with one of its two flats unexplored

**Found by** an independent test of the sample duplex, with an exploring swarm.

**How it showed.** The upper storey read 98.5% and Complete while 65 m² inside its mapped outer walls were unknown, on two of four seeds. That flat
is reached by its own stairs, which no scout climbed.

**Cause.** `viewer/readiness.py` counted unknown space only where passable ground of the same floor opens into it. Rays up the stairwell had
left a few free cells in the flat, but no ground leads to them.

**Fix.** Enclosed unknown space of 30 m² or more is an opening wherever it touches a free cell.

**Result and cost.** That storey reads 61%. None of the other 239 floors in stored maps changes its share, and 180 of them stay Complete.

**Test.** `test_flat_that_was_glimpsed_up_its_own_stairs_is_an_opening` in `tests/viewer/test_readiness.py`.

## Flats that no ray has reached

These still counted as solid, to spare floors with a solid core. In eight flights of two-storey houses with a walled-off flat or wing
of 45 to 60 m², that storey was Complete every time.

**Tried.** Counting all enclosed unknown space of 30 m² found none of the eight. No scout sees a sealed flat's outer walls, so it is not enclosed.

**Fix.** A floor also extends over the mapped rooms of the storey below, and under those above. Unknown space of 30 m² within that
outline counts as unexplored, is marked along its wall, and prevents Complete at any share. A region in which 12 m² of open air
were seen is outdoors, and a storey under a split level gains nothing from the one above.

**Result and cost,** together with [covered voids](covered-void-was-black.md), on the final maps of 223 stored flights, of which 300 plans were Complete:

| No longer Complete | Plans |
|---|---|
| The sealed flats and wings, which read 71 to 75% | 8 of 8 |
| A closed core of 33 or 47 m² | 3 |
| Covered voids | 5 |
| False: a pit or a low end that is listed as a floor, or a tunnel's level, with earth beside it | 5 |
| False: a storey without a window towards the roof of its lower wing | 1 of 1; with a window, 0 of 3 |

The map of each false case equals that of a sealed flat. No floor of a generated building changed, also at 64 x 48 m with a `collapse` of 0.5.
`field` and `pollard` were not examined.

**Open.** A wing that is sealed on every storey looks like the outdoors.

**Tests.** `test_sealed_wing_in_line_with_the_rooms_of_another_storey_is_unexplored` and the two after it. In `tests/viewer/navigation/test_known_limits.py`,
`test_floor_is_not_complete_with_a_sealed_flat_inside_its_outer_walls` passes, and the last two tests are expected failures.
