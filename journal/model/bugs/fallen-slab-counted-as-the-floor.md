# A slab of up to about 0.25 m that falls on mapped floor is not mapped

**Found by** an independent test of the map, with one process per node on the hardware API.

**How it showed.** Two slabs of 3 x 3.5 m and 0.2 m fell in a mapped hall. After 75 s of patrols, 35% of their pixels were free in the ROS
map, and Measure gave the floor's height on one. Slabs that lie there from the start are mapped.

**Cause.** A sample within 0.22 m of a mapped patch counts as that patch, so that the errors of views and poses are no new surface.
Only surface beyond that distance votes to replace the patch.

**Attempt.** A ray that ends 0.14 to 0.22 m above the core of a mapped floor patch also voted to replace it.

| Case | Before | With that vote |
|---|---|---|
| The model alone, from nearby: floor heights at which over half of a slab of 0.2 m is mapped | 1 of 7 | 7 of 7 |
| The same with 0.18 m; with 0.15 m | 1; 0 | 4; 1 |
| Patches of bare floor retracted with a height error of 0.08 m; of 0.15 m | 0; 0 | 0; 158 |
| Area that a slope of 40% keeps under grazing rays | Over 90% | 85% |
| The first case, one run each: pixels of the slabs that are free | 35% | 43% |

It did not help the first case and eroded slopes, so it was not kept. Why the patrols' votes did not suffice was not traced.

**Fix.** [Mean residuals](../decisions/moved-surface.md) replaced the vote.

**Tests:** `tests/model/test_moved_surface.py` and `tests/missions/test_moved_surface.py`.
