# False shafts closed a ramp

**Found by** the comparison with true meshes, after a change of timing: 13 of 40 routes in one hall were refused.

**Cause.** Surface above a wall patch is taken for the overhang of a shaft, unless its own probe line or a free cell shows a room. Under a
ramp 0.7 m high no cell is free, and single pixels of the ground were unseen.

**Fix.** Ground under more than four of the nine pixels there shows that it is no shaft. All 40 routes are found, and 48 buildings have no
more walkable pixels over a drop than before.

**A long route that is right.** On `field-demo` seed 41 a route to floor 2 takes 76 m, and 49 m without penalties. The short one has three
points within 0.375 m of a true drop, and the long one none.

**Test:** `test_slab_just_above_mapped_ground_has_no_shaft` in `tests/viewer/navigation/test_drops.py`.
