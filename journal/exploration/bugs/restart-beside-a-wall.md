# A scout that restarted in flight flew into surface beside it

**Found** in a measurement of restarts: one scout collided 0.4 s after its own. With a restart of every scout each 5 s on an ideal mesh,
3 of 676 restarts ended in a collision, all within 0.5 s.

**Cause.** A camera does not see the voxels around itself, so a new pilot assumes that they are free. That holds at the entrance and on a
landing site. After a restart or a corrected pose, a wall can be 0.2 m away and outside the first frame.

**Fix.** Such a pilot hovers for one full turn first. That left one collision, at a column whose voxel the assumption cleared as the drone's
own, so it now also keeps the occupied voxels. None of 933 restarts then ended in a collision. Each costs 2 s of flight.

**Test.** `test_scouts_that_restart_in_flight_hit_no_surface_beside_them`.

**The same after a collapse.** A slab fell 0.2 m below a drone, whose map was then cleared. After 4 s it assumed its own voxels to be free, moved down to their corner, and hit the slab. It now rounds
its height away from a surface that it has seen just below or above. `test_followers_stop_within_seconds_when_a_collapse_plugs_their_shaft` found it.
