# A floor was Complete while a wing, or half of its one room, was unmapped

**Found by** an independent test of the map, and in halls with a door of 0.5 to 0.7 m: 4 of 16 flights passed 97.5% too early.

**Causes.** Unknown space counted only beside passable columns, and every column of a narrow door holds some wall. Passable ground
was followed only 2 m beyond the mapped walls and ceilings. And a door counted as about 16 m², which a large floor absorbs.

**Fix.** Passages are followed pixel by pixel at body height. Ground that continues on a front wider than a gate counts, except around
the entrance. An opening through a finished side prevents Complete at any share.

| Rule for the end of a passage | Of 149 finished floors, no longer Complete |
|---|---|
| Any pixel without surface beside unknown space | 57: mapped walls have such gaps |
| It needs a free cell, or floor on 2 x 2 pixels | 12: the rim of the view outdoors |
| Not near a wide view outdoors | 7 |
| That floor lies within the wall's cells | 3 |

None of the 16 flights is Complete too early at the sampled times, nor the open room. A door that no ray has passed and whose floor is
unseen still looks like a wall.

**Tests:** the last three in `tests/viewer/test_readiness.py`, and the narrow door in `test_map_limits.py`.
