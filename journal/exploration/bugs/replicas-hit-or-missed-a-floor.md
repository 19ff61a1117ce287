# Replicas hit a slab, or landed below their floor

## A slab between two rays

**Found by** CI: in one run of `field_faults.toml`, a replica hit a slab while climbing. On the ideal mesh, 2 of 1,320 drones collide in the first 40 s of that scenario, and one of them in this way.

**Cause.** That scenario's sensor has 24 x 18 pixels, so its rays are 0.47 m apart at 5.7 m, and a slab is 0.3 m thick. In the replayed frames, one view from 5.7 m, almost level with the slab, made five voxels
above each other free, two of them inside it. No later return fell into them, and the drone climbed there 7 s later, straight up. It is most likely the slab's edge, with one ray above it and one below.
The default sensor's rays are at most 0.19 m apart.

**Open.** Freeing voxels only as far as the rays are 0.25 m apart would halve that sensor's range, and leave 1 m to one of 8 x 6 pixels. Making a voxel unknown again when a nearer view shows it just behind a surface is untried.

## A landing on stairs

**Found by** `test_replicas_return_to_their_floors_after_each_outage`. A replica chose a site at the head of the stairs, came to rest on a tread 7 cm below its floor's level, and so counted as a relay of the floor below.

**Fix.** A site costs more where the ground at the floor's level is uneven. Avoiding all stairs was tried first. That moved relays out of the stairwell in which their search had found contact, and they lost it again.
