# A shard withheld its acknowledgements for the whole mission

**Found** by reading the report of `field`, seed 1201: the map was usable, but the geometry acknowledgements' p99 was 131 s. One shard held
243 of the late deltas.

**Cause.** One member had landed on rubble at a height of 17.94 m. Beacons round the height up to 0.125 m, so they put it on floor 6, and
the placer saw members on floors 4, 5 and 6. Its replies said floor 5, and those decide whether a delta is acknowledged. So the leader
waited for a move that its placer saw no reason to make.

**Fix.** Beacons round within the floor. That is not enough, since a landed relay advertises one position while its estimate varies. So
while acknowledgements are withheld, the placer takes the members' floors from their replies. A mechanism that ends a wait must
read the same evidence as the one that began it.
