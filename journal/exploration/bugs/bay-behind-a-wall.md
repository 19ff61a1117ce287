# All scouts landed while a bay behind a wall was unmapped

**Found by** an independent test of the mesh, on two floors of 16 x 16 m with seven drones. The map never became usable.

**Cause.** A stairwell's wall cut a strip off the bay's sector. The strip had no frontier, so the sector was finished. The
tablet saw frontiers of three and four cells, where it needed six.

**Fix.** The tablet also asks for a mostly unknown tile with surface and a frontier of two cells. That alone changed
nothing: the scout that it sent saw the same strip, and was done. A scout with a task now keeps its goal until the sector
is complete, or it has found no way in. On the code that showed the bug, these two changes make the map usable at 100 s.

A stricter `is_finished` for every scout was not tried, since it would change all flights.

**Cost.** Four seeds of `field-demo` are usable at the same times (45 to 85 s), with no collision, and send up to 0.7% more
parameter bytes. A priority task can take longer; that was not measured.

**Still open.** A wing whose opening has no free cell is neither requested nor counted, so its floor can be Complete.

**Tests:** `tests/exploration/test_assigned_goals.py`, and the bay in `tests/nodes/tablet/test_map_gaps.py`.
