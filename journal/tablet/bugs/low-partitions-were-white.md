# Partitions up to 0.7 m high were white on the plan and free in the ROS map

**Found by** an independent test of the map: 15 to 28 of 32 rows across each of five walls were white.

**Cause.** The plan read only the probe line, which passes beside a thin wall. Only routes read the pixel's highest surface.

**Fix.** Surface over 0.45 m above the adjacent ground is black. The ROS map is occupied from 0.3 m, and from 0.1 m where four pixels
connect, since noisy normals leave single upright patches on bare floor.

**Result and cost.** No row is white or free in a simulated flight; a real-time one kept 4 rows of the wall of 0.55 m. In 48 buildings the
ROS rule costs 0.1% of the free pixels.

**Test:** `test_partition_between_probe_lines_is_an_obstacle` in `tests/viewer/navigation/test_low_obstacles.py`.
