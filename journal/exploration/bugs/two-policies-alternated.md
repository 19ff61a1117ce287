# Drones hovered at the edge of an open-sided garage

**Found by** the sample garage, which took 320 s to explore, against 234 s before there were passages. A plot of height over time showed half of the drones bobbing for 100 s and more.

**Cause.** Each drone decided by itself, in its first 13 m, whether the building is open-sided. Those that did shared passages in the open air beside it. For the others, that air was outdoors,
where passages do not apply. So such a drone flew out toward a passage, was outdoors, flew back in toward its goal, and so on, once a second.

**Fix.** A broadcast of passages says whether its sender has found the building open-sided, and its receivers adopt that. Such a building is now also swept. Together they take the garage to 167 s on the ideal mesh, and 148 s on a new seed. That seed's whole mission is usable at 185 s.

**Still open.** A replica can follow a parapet for 50 s, since its station is below the rim. Approaching through the floor's upper layer delayed the mean landing from 94 to 139 s, as no ground is visible from there.
Descending near the station restored 93 s, so the rule was dropped.

**Tests.** `test_no_drone_hovers_at_open_sides_that_only_another_has_found` in `tests/exploration/test_passages.py`.
