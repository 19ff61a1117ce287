# A tile was "current" while a returned replica was still restoring its deltas

**Found by** a lead from an independent test, and reproduced in a simulated swarm whose replies to the restorer were dropped: four tiles
lacked deltas, and none was outdated.

**Cause.** The feed compared the tablet's versions only with the leader's, and the leader learned of each delta only as it arrived.

**Fix.** Each `RestoreRequest` names the tiles that its sender has not finished: all in its logs while it compares them. The leader
reports them as outdated and pending, until a last, empty request, or for 60 s after the sender falls silent.

**Cost.** Up to a bit per tile in each request, one more request, and one more pass over the archives. Their tiles are stale while a replica compares them, which
it does after each restart and in each new epoch.

**What stays.** No leader knows of a replica's deltas before its first request, which comes up to 10 s after it learns of the epoch.

**Test.** `test_tile_is_outdated_while_a_returned_replica_restores_its_deltas`, which failed before.
