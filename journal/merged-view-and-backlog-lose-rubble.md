# After a recovery, a merged view and a backlog removed each other's rubble

**Found by** independent tests of the operator's recovery, on separate processes and with the model alone.

**How it showed.** Scouts mapped a collapse out of range. The tablet was wiped and restarted, the operator recovered, and the scouts
returned: 17 and 16 cells became occupied, against 33 and 30 without the restart. In the reverse case, an older backlog removed
rubble that only the tablet's view had. Either way an obstacle was shown as free space.

**Cause.** A view has one time, that of its tile's newest evidence. For each cell that is only an upper bound, but
[the merge](restored-delta-closes-a-hole-of-the-merged-view.md) dated all free cells with it, and all surface with the earliest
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

**What stays.** The level top of taller rubble cannot be told from a deck that has fallen, so only its sides are kept. The same can
happen to a low top at a tile's border or at the height of another floor. A hole in a surface within 1 m above another floor can stay
covered. `test_backlog_adds_the_top_of_tall_rubble` is expected to fail.

**Tests.** `tests/model/test_undated_view_evidence.py` merges in both orders; its 16 cases of rubble kept 0 to 34% of it before.
Also `tests/model/test_backlog_after_view_merge.py`, `test_older_delta_leaves_the_rubble_of_the_view` and
`test_restarted_tablet_dates_its_views_by_their_observation`.
