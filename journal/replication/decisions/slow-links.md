# Consensus on slow links, and losses that a route hides

All runs are simulated, one per cell. The repair of the mesh's congestion went on at the same time, and these runs
included its state of the hour. So rows differ by more than consensus, unless they say otherwise.

## Three random missions

| Seed | Cause | Result |
|---|---|---|
| 709 | Three of ten replicas die, and one link carries the upper floors. The tablet needs one read reply before it subscribes, and that had a lower priority than geometry in the same class. For one shard, 14 were sent and all expired | The reply goes first. Usable at 205 s, and no check fails |
| 723 | Bursts at 40% loss, walls and four channels leave about five acknowledgements a second. Packets expired in the queues, and a third copy advanced by 64 entries in 100 s | The window follows losses. No copy is missing, but about 400 deltas are unresolved at the end |
| 727 | One channel. Retries without backoff kept it full, and three of ten shards acknowledged nothing in 240 s | With backoff and longer timeouts, one shard. Still congested |

For 723 the timeouts are not the limit: with those for a silent or slow replica at 20 to 150 s, it had 896 acknowledgements at 270 s, against 925.
What remains is traffic. Scouts got 16,000 to 30,000 outcomes, nearly all `BUSY`, for about 2,000 deltas. In 709 the feed
sent 260 kB of views from one leader into a full queue, with 538 timeouts.

| Window, on the same mesh | 723: acknowledged | Deltas on two copies |
|---|---|---|
| Fixed at 6 kB | 1,846 | 41 |
| Halved by a loss; batches no larger | 1,913 | 2 |
| **Less three quarters of the lost bytes; batches no larger** | 2,360; 2,342 on a later mesh | 0; 0 |

A window that also shrank with the round trip sent a quarter fewer entry bytes in 709, but writers then outran a third copy
for good. A window of small entries overflowed the follower's reorder buffer, which looked like loss, so it has an entry limit too.
A transfer of the leadership failed whenever a commit took over 2.5 s; it now allows for the round trip.

## The tail after a double loss

The slow cases had a survivor that was no neighbour of the dead replica. Its route lasted 20 s, while the neighbours knew after 3.

| Evidence for the survivor | Outage in the two slowest of twelve seeds |
|---|---|
| The route | 34 and 34 s |
| The mesh's notices of an unreachable node, and a name in vote requests | 29 and 25 s. Notices took 7 to 16 s, and some were false |
| **Leaders name their silent neighbours with a configuration** | 18 and 22 s |

The last two rows also recruit as soon as clients wait at a sealed log, and delay a transfer after a repair.

`field-demo`, with the fault at 10 to 80 s. Seconds for the slowest shard of each mission:

| Fault | Seeds | Outage: median, worst | Three copies: worst |
|---|---|---|---|
| Two destroyed, before | 9102 to 9113 | 24, 34 | 38; four over 30 |
| Two destroyed | 9401 to 9416 | 16, 24 | 25 |
| One destroyed, one restarted | 9601 to 9612 | 15, 25 | Not measured |
| One destroyed | 9501 to 9508 | 10, 13 | 15 |

The second row's worst values omit 9404, which had lost a third replica earlier. Its two survivors shared only the tablet, flew together,
and resumed after 36 s. Seed 9111 still needed 38 s for three copies: one survivor sent three logs twice over one link.

## Stalls that stay

- **Two destroyed, and the survivor restarted before the seal** ([eight of 100 missions](../../testing/decisions/field-faults.md)). All three members fail within
  one repair, and nothing proves the last disk current. A seal took 4 to 17 s, 7 in the median.
- **Three replicas and a destroyed tablet.** Fault search seeds 910005 and 910161 stall, as they did before these changes. In the first, one replica
  had been dropped, and the others restarted 7 s after the tablet's loss. In the second, a replica had been wiped and not yet renamed.
  Neither has a quorum. A rule that accepted the first would share only a restarted voter with another quorum. The search
  did not count the tablet as a lost voter, so it demanded progress there. [It now does](../../testing/decisions/independent-check.md#a-destroyed-tablet-is-a-lost-voter).
