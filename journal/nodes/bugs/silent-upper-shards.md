# The tablet lost contact with upper shards that had a leader

**Found** by the maintainer. At 874242c, `tilemesh simulate field --seed 1201 --no-viewer --stop-when-usable --set duration_s=330`
was not usable by 450 s; 9700f3f took 195 s. Shard 44 had its last contact at 196 s, and shard 43 had none. A trace of the same run
to 270 s showed two causes. The relays' full queues are not the first: few drop anything for that before 300 s.

**Cause 1, open: stale routes.** Routes to relays are renewed by the long beacons, which some busy, lossy links seem not to deliver; we traced routes, not beacons.
A neighbour's last offer does not expire, and its 6-bit sequence number looks new again once the true one is 32 ahead.

- Replica 28 routed to replica 3 on one offer of replica 22, number 24, at 112 s and still at 224 s.
- From 150 to 260 s, the tablet had no route to replica 2, which led shard 43 from about 220 s, for 42 s, and none to replica 4 for 66 s.
  The replicas had none to the tablet 12% of the time.
- Packets took up to six detours, and a `Subscribe` often 10 s. From 120 to 260 s, 8 of 14 reached the leader of shard 44.
  Between the tablet and replicas 1 to 14, 144 control packets were dropped for lack of a route, and 65 expired.
- From 140 to 180 s, the replicas made 4,147 detours, against 907 at 9700f3f, and sent 30,613 data and 1,943 control frames, against
  23,203 and 312. The [confirmations](../../network/bugs/false-link-acknowledgements.md) may be that added load; we did not test it.

Routing was left unchanged. [Earlier trials](../decisions/field-congestion.md#distant-relays-that-fly) suggest tables in every beacon, or the reverse path.

**Cause 2, open: the tablet voids its own subscriptions.** After two unanswered polls, 14 to 20 s, it drew a new epoch, although
the leader was heard and the `Subscribe` was under way. Of the 9 statuses of shard 44 that named a subscription, 8 named an earlier
epoch. One of those, reordered, ended the only confirmed subscription after 0.6 s.

**A fix that was undone (d1d558b).** While the target reports that it is connected, an unconfirmed epoch is kept. A status of an earlier epoch ends no
confirmed subscription. A change of target still draws a new epoch, so a round trip of many poll timeouts can still prevent contact.

| | Before | After |
|---|---|---|
| Small mission, 3 s of delay each way: contact with all shards, two seeds | 24 and 30 s | 24 and 30 s |
| 4 s | None by 100 s | 35 and 37 s |
| 6 s | None by 100 s | 45 and 48 s |
| `field`, seed 1201: accepted statuses of shards 40 to 47 by 260 s | 19 | 62 |
| Those of shard 44, and of shard 43 | 1 and 0 | 11 and 0 |
| Coverage of floors 6, 9, 10 and 11 at 280 s | 90, 93, 52 and 77% | 86, 83, 70 and 91% |

That is one run, which diverges from the first by 150 s. It was stopped before 300 s, still not usable, so no gain in that time is shown.

**Why it was undone.** Seven small missions, with loss, reordering or a cut-off tablet, were unchanged by it. But seeds 19, 85 and 95 of the compound fault search,
3 of 30, then ended with a tablet that never drained, and all three pass without it. A reader of the change found that a delayed `Subscribe` can return the leader
to an earlier epoch, whose statuses the tablet then ignores without end. Epochs that increase would let the leader refuse such a request; that was not tried.
The leader's repeated batches postponed the polls that would have timed out. On real processes, at 40% loss with reordering, three quick changes of the priority region
left a live shard silent for the 70 s that were watched in 2 of 3 runs, and in neither of 2 shorter runs after the fix was undone.
`test_tablet_regains_contact_after_a_delayed_subscribe_of_an_earlier_epoch` guards against that.

Withholding the appearance permit while a shard is silent changed nothing in this run.

**Tests.** The expected failures in `tests/nodes/test_slow_subscription.py` show cause 2. That in
`tests/network/test_route_expiry.py` shows the lost route of cause 1, but not the detours.
