# On planned flights, destroyed replicas cut the mesh for good

**Found by** an independent test of the mesh. With the replicas of floors 1 and 2 of five destroyed, all shards stalled for good, and
`final_recall` was 0.51.

**Cause.** Only the search for contact of an exploring drone made a scout relay. The scouts that patrolled the two floors heard both
sides of the gap, and forwarded nothing.

**Fix.** A planned scout relays once, for 20 to 40 s, it has heard no relay on its floor, and a relay that lacks routes to two or more
replicas. The delay depends on its id, so the first scout of a floor suppresses the others. It stops 20 s after its floor has a relay
with a lower id, or all replicas are reachable. The tablet still counts it as a scout, since it maps on: otherwise its silence would
leave its tiles current.

**Options,** both rejected without a run:

- Relay on hearing a relay without a route to the tablet. While the tablet is off, that holds for every scout.
- Relay on hearing relays both with and without such a route. No scout hears both sides of a wide gap.

**Result.** The first case is usable at 115 s in simulation, with no drone cut off. No message was added.

**Still open.** A scout cannot leave its plan, so nothing bridges floors that have lost their scouts too, if the rest are out of range:
nodes have no other channel. A gap within one floor is not bridged by scouts that still hear a relay of that floor. And a shard that
has lost a majority of its voters needs the operator, since the survivors cannot know what the others had acknowledged.

**Tests.** `test_planned_swarm_bridges_two_destroyed_floors` in `tests/nodes/test_known_limits.py`, and
`tests/nodes/scout/test_relaying.py`, which also checks that the role ends and that other faults do not start it.
