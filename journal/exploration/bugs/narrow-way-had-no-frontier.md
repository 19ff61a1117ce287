# Narrow doors and stairs had no frontier

**Found by** the exploration benchmark's pictures. Sixty drones came to rest in an office with two rooms unseen, and the second
stairs of the duplex were found only by chance, after 100 s.

**Cause.** A frontier voxel is unknown, touches a free one, and is two voxels from any occupied one. A door of 0.8 m that is
seen along its wall has none, and nor have stairs of 1 m. Their cells counted as seen.

**Fix.** A cell over 2.4 m away stays a frontier while it has unknown voxels beside free ones that touch no occupied one. From
the near nodes at surfaces, rays as wide as a drone look for cells that nobody has seen. Most such finds are pockets, so they
have a quarter of the value, but a scout tries each one that is covered, unclaimed and near enough before it lands.

| One scout, a door at the end of a corridor of 1.6 m | Rooms found, of 12 |
|---|---|
| Before | 5 |
| Grazed walls stay frontiers | 5 |
| A viewpoint beside such a frontier counts, and no minimum value applies | 7 |
| Probes | 11 |

**Cost.** About 8% of the time to explore.

**Still open.** The twelfth door was not traced. Unseen space whose only way in shows no three unknown voxels in a row stays unseen.

**Test.** `test_door_at_the_end_of_a_narrow_corridor_is_found` in `tests/exploration/test_frontiers.py`.
