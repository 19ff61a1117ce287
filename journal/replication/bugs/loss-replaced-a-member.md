# Loss on one link replaced a healthy member

An independent check of clients' histories saw three replacements in a mission with bursts of loss and no fault. Three simulated
seeds of such a mission showed none, but a cut of 12 s between a leader and one member did.

**Cause.** The leader judged a neighbour only by its own radio, and gave a needed member 4 s. The mesh takes about that long to route
around a link.

**Fix.** From 1.8 s into an outage, the leader asks its two nearest followers whether they have heard the member since
(`ContactQuery`, `ContactReport`). While one has, the member is kept, for at most 18 s. A longer timeout for all members would have
delayed each failover instead.

**On the way.** The first version believed one report for 11 s, which a frame from just before a crash could have triggered. Reports now
leave out the first 0.9 s of the outage, and last 4 s. And a kept member that could not hear its leader deposed it with its second
pre-vote, since only the first let voters refuse for a leader that they hear. That now holds for 15 s.

**Cost.** About six short messages from each leader of a crashed member. Writes wait for the member while it is kept.

**What remains.** A member that nobody hears is still replaced. The crash of a leader that is no follower's neighbour still takes over
10 s to notice: its route is the only evidence, and a shorter timeout would depose leaders on congested paths. Three changes
were tried in the test cluster, with eight seeds each, and none was kept:

| Change, added to those above it | Crash to the next write | Live leaders deposed in 30 minutes at 50% loss |
|---|---|---|
| None | 15.0 to 15.8 s | 0 |
| Probe as soon as a client waits | 14.0 to 14.8 s | 0 |
| The successor ignores the route to the leader that it gave up on | 11.2 to 13.2 s | 0 |
| A timeout of 6 s instead of 8 while a client waits | 9.2 to 11.0 s | 1 |

Only the last reaches 10 s, and only since that cluster's routes have a cost of 1. A relayed path has a timeout of 9.6 s or more. The
first two are worth measuring on a real mesh, which we did not do.

**Tests.** `tests/replication/raft/test_known_limits.py`.
