# A cell on which an undated view and a delta disagree becomes unknown

**Problem.** A view that a recovery restores has one time: an upper bound for all its evidence. A backlog from before that bound may be older or
newer than any part of it. The rule was "the hazard wins", but level surface against free space has no safe winner: it is a hazard if it is the top
of rubble, and a lethal error if it is a deck that has fallen. `obstacles.py` guessed which from the shape, with five rules
([first](../bugs/merged-view-and-backlog-lose-rubble.md), [second](../bugs/small-fallen-deck-counted-as-an-obstacle.md)). Seven expected failures
remained: rubble at a tile's border lost its top and became free, a small deck 1 m above a floor stayed over its drop, and a view without any time
lost its rubble. The first two ask for opposite answers from the same evidence, so no further rule could pass both.

**Options.**

| Option | Result |
|---|---|
| More shape rules | Not tried, by the argument above |
| Times per cell in every view | Not built: every view would pay air time for a rare recovery |
| Keep disputed level surface, flagged as "no floor" | Not built: it needs a field in views, and every reader must honour it |
| The cell becomes unknown, walls stay (chosen) | All seven cases hold: no cell of rubble is free, and no fallen deck stays |

**The rule** (`model/field/restored_views.py`). The state keeps one number, `restored_tick`, the bound. Walls and blocked cells of the view, and of
any delta up to the bound, get the tick after it, so ordinary ordering keeps them. If the ordering then refuses or removes level surface by open
evidence that is not after the bound, the cell is also made not free, and its ticks refuse both kinds of evidence up to the bound. The tablet
requests a survey of a recovered tile in which a known cell has become unknown, at most once a minute.

One bound for the tile is coarser than the earlier mark per cell: two dated deltas from before the bound are also treated as unordered. That errs
towards unknown, and only in tiles that a view has restored.

**Wrong guess.** Raising a wall's tick seemed to need no change in the ordering. But a cell's wall tick also refused free space and late
retractions for the floor in that cell, so a backlog could not widen a hole whose rim the view had. A raised tick now protects only the wall.

**Cost.** Rubble in dispute keeps every wall patch but loses its top until a scout has passed: of four seeded blocks, the mapped area near the top
had been over 90%, and fell to 33 and 70% in the two that were read off. A wall that stays against a backlog's retraction changes no view, so it
causes no survey; the next scout that passes removes it.

**The old rule still exists,** in `model/legacy/`, about 210 lines that only a command with an earlier model hash reaches. Only the fourth release
merged views. The alternatives were to refuse its recovered runs, which breaks the promise that stored runs replay, or to migrate their logs to new
digests, which would make the audit compare a replay with itself. Current code pays one parameter for it (`gap_rule`). 250 seeded logs of up to six
deltas and views, written by that release and a quarter of them across its 16-bit limit of time, replay to the same digests; 40 of them are the
fixture of `tests/compatibility/test_released_merges.py`.

**Tests.** `tests/model/test_restored_views.py`.
