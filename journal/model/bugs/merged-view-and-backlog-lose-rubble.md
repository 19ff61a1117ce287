# After a recovery, a merged view and a backlog removed each other's rubble

**Found by** independent tests of the operator's recovery, on separate processes and with the model alone.

**How it showed.** Scouts mapped a collapse out of range. The tablet was wiped and restarted, the operator recovered, and the scouts
returned: 17 and 16 cells became occupied, against 33 and 30 without the restart. In the reverse case, an older backlog removed
rubble that only the tablet's view had. Either way an obstacle was shown as free space.

**Cause.** A view has one time, that of its tile's newest evidence. For each cell that is only an upper bound, but
[the merge](../../nodes/bugs/restored-delta-closes-a-hole-of-the-merged-view.md) dated all free cells with it, and all surface with the earliest
possible time. A restarted tablet made it worse, since it used the time at which the view had arrived.

**Fix.** Where a delta precedes the view's time, their order is unknown, and the hazard wins:

| The view has | The delta has | Result |
|---|---|---|
| Free space | An obstacle | The obstacle is added |
| An obstacle | Free space | The obstacle stays |
| A hole | Floor | The hole stays open, as before |
| Floor | A hole | The hole opens, as before |

An obstacle is a wall, or level surface at most two cells above a floor of its tile. The view's obstacles get its time. Its free cells
keep that time too, with a mark that it is a bound. The mark is a tick of retracted walls that no observation can have, so the tile
format is unchanged. A restarted tablet takes the tile's last observation from its stored status.

| Option | Result |
|---|---|
| Times per cell in every view | Exact, but every mission would pay for them in the feed. Not built |
| Date the view's free cells early | That was the earlier state, in which an old deck closed a hole |
| Require mapped floor right under a level obstacle | 12 of 16 seeded cases still failed, since a block hides its floor. Cells that floor encloses now count |

On separate processes, the first case now gives 33 occupied cells. With ten random blocks of up to 1.85 m, in the view or the backlog and
in both orders, 574 of 740 of their cells were free before, and 79 are now. Ten random holes in decks and ramps stayed open in both.

**Cost.** A wall that had really gone can come back from an old backlog, until a scout looks again. A delta on a marked tile can cost
one more view to build. Tiles that have merged no view give the same states as before.

**Tall rubble and low decks.** Height alone misjudged both: the top of tall rubble went, and a fallen deck within 1 m of the floor below
came back. `obstacles.py` now also uses the shape. Floor that stands on walls and ends within its tile is the top of a block, since no
route can use it. Level surface that reaches all four sides of its tile in one layer is a deck.

| Case, in both orders | Before | After |
|---|---|---|
| Tops of three blocks of 1.3 to 2.2 m, in the view or the backlog | 0 of 2.2 m² kept | All kept |
| A fallen deck at 0.6, 1 or 1.25 m above the ground, in an older backlog | 1.9 of 2 m² came back | 0 |
| A hole in such a deck of the view, which a backlog widens | Up to 1.8 of 2 m² stayed covered | 0 with the view first, else up to 0.5 |

Accepting any top that lies behind a tall wall was not built: a collapsed dock or solid stair would come back as floor. The cost, not
measured, is that a slab which lies level across a whole tile counts as a deck, so it can lose its top there.

**What stays.** The top of tall rubble at a tile's border cannot be told from a deck that continues, so only its sides are kept, which is
an expected failure. A low deck that does not span its tile [still counts as an obstacle](small-fallen-deck-counted-as-an-obstacle.md). Another expected failure, a view without
`observed_s`, is of the model alone: the tablet and the replicas date every view that they restore.

**Tests.** `tests/model/test_restored_views.py` merges in both orders; its 16 cases of rubble kept 0 to 34% of it before.
Also `tests/model/test_restored_views.py`, `test_older_delta_leaves_the_rubble_of_the_view` and
`test_restarted_tablet_dates_its_views_by_their_observation`.
