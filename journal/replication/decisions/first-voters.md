# Why a shard's first witnesses are not near its tiles

All figures are simulated, one run each.

## The problem

Five of an upper shard's eight first voters land on the lowest floors. Its first election crosses the building, and so did every repair
and every change of leader until the leader had landed and was placed. Prototypes with near first voters took the five slowest seeds of
`field` from 265 to over 360 s down to 205 to 225 s, together with other changes. Near witnesses alone made seed 1201 usable at 225 s.

But the replicas for the upper floors climb as one pack, which one collapse can destroy. With near voters, their shards then have no quorum.

## Both cannot be had

Let A be a set of nodes that can start a shard normally, and B one that can start it after the pack is lost. If they shared no node, a
partition would let both start it: to B, a pack that is cut off looks like one that is destroyed. So A must include a node outside the
pack, and its consent must come after the near voters have left the pack. Every safe design crosses the building once.

| Design | Why not |
|---|---|
| Near voters, and a new epoch without the operator if they stay silent | Both sides of a partition write, so a refused delta can be merged and a reader can see an earlier epoch |
| The tablet grants each start | It can be wiped, and a partition without it must be able to start its shards |
| Hand over to the near voters at the entrance | They are then the only voters while they fly as a pack |

## What the crossing costs

The building of `field` with 48 replicas, 24 scouts and seven destroyed replicas, on [scoped routes](../../network/decisions/scoped-routes.md):

| First voters | MB by 160 s | Election hops, 60 to 160 s | All hops |
|---|---|---|---|
| **Low witnesses, and a handover after the first election** | 16.8 | 3,149 | 44,307 |
| The same, but electing three floors before the landing | 21.6 | 5,642 | 60,836 |
| Near witnesses, which fail the loss of the pack | 15.9 | 1,785 | 40,405 |

So safety costs 5% of the bytes. What had made the crossing expensive was that its packets were dropped: at 200 replicas, scoped routes
alone let as many shards commit as near voters did (191 and 193 of 200 in the prototypes).

I expected an earlier election to help, since it would cross the building before the peak of the load. It sent 29% more instead. The
likely cause is that a flying leader's followers keep losing their routes to it; I did not trace that.

## The choice

The first voters stay. A leader within 1.5 ranges of its tiles takes the landed witnesses around it at once, also while it flies or
waits to hand over. In the run above, most upper shards had at most one distant voter within 10 s of their first commit.

The weights of the placer, from 0.05 to 2,000, stood for priorities. They are now a tuple of constraints in `voter_ranking.py`, a pure
function. All tests of placement, hosts, repair and replacement passed unchanged at the first attempt.

At 200 replicas, a leader's scope may not span the five floors that keep any two below half of the voters. It then keeps one or two of
the low witnesses, whom no quorum needs.

## One crossing instead of three

An upper shard crossed the building three times, at the peak of the load: for its votes, for its first configuration, and for the move of its witnesses, which needs the old voters too. A dead first member
added a fourth. The argument above requires one.

| Design | Why, or why not |
|---|---|
| Commit the first configuration at the entrance, and fly quiescent | It names the three members as in sync. The low witnesses could then elect nobody after the pack's loss, which is the third row above |
| Let the first leader skip its election | With a launch disk it would lead term 1 twice. A voter that missed the first time would store another configuration of the same version |
| **Collect the votes after the take-off, and lead only when the shard is needed** | Chosen. It equals an election with slow votes, so no rule changes. The voters stay dormant, and so does the candidate |

The first configuration also names the near witnesses. A replica needs a stored invitation for that, which is a configuration of the leader's term. So the leader proposes the launch configuration again, sends it
only to the invited replicas, and [supersedes](failover-rounds.md#why-superseding-is-safe) it within 3 s.

`field` seed 3208, one run each; each row includes those above it:

| Code | First request to first commit, s: p90, worst | Configurations | Usable, s | MB |
|---|---|---|---|---|
| Before | 24.5, over 43 | 215 by 148 s | 200 | 55.3 |
| [Forwarding by position](../../network/decisions/old-offers.md), and early votes | 9.6, over 30 | 200 by 140 s | 180 | 46.3 |
| Invitations, and positions for flying relays | 10.6, 16.6 | 199 by 176 s | 180 | 48.3 |

Wrong guesses and bugs on the way:

- **A vote is no sign of life.** A member that had voted and died was named as in sync. It now needs a reply to this leader.
- **A new leader polled every witness at once,** and a dismissed first witness asked to be named. Both crossed the building.
- **An invitation without a configuration** saved a message, but let a disk from before the invitation keep its copy id. `test_recovery.py` caught it.
- **No pre-vote for a member whose first leader is missing** saves a crossing, but raises the term in a minority. It was taken out again.
- The holders of the operator's registers started on the five replicas that launch first, which fly to the top. They were never moved, since a change needs all replies within 5 s. Their polls were 5% of all hops.
  They now start near the entrance.

Witnesses now move only if that spreads the voters further or makes a quorum nearer by a range. A member that is still flying to its station is not replaced for 40 s.

For a while, witnesses also moved only every 30 s, and only to landed replicas. At 80 s, two adjacent floors then held half of the voters of 8 of 19 and 7 of 23 started shards, against 4 of 28 before, on other seeds.
That is the time of the pack's climb, so both limits were taken out again.

## Hard radios

One seed each, on the code of this section.

| `field` | Result |
|---|---|
| 116-byte frames, seed 3202 | Usable at 180 s, explored at 154 s; 45 MB; acknowledgement p99 26 s |
| 50% loss, seed 3202 | Usable at 225 s, explored at 150 s; 68 MB; acknowledgement p99 51 s. Every shard had committed by 138 s, at most 22 s after its first request |
| One channel, seed 3202, stopped at 164 s | Only 3 of the top 28 shards had committed. Under half of the configurations arrived. The whole building carried 500 hops a second, half of what 16 channels carry at the peak, and under 900 deltas were committed |
| Floors 4 and 5 destroyed at 110 s, seed 3203, no operator, stopped at 300 s | Top shards that had not started waited for the bridge, and committed at 179 to 242 s. Three shards beside the gap had not committed again: each needs all five remaining voters, over a bridge of two scouts that loses most packets. A fourth needs the operator. Its leader died just after it had replaced three dead witnesses, which took 31 s, and before any follower knew that the change was committed |

## Dead first voters stay in the first configuration

`field-hardware`, seed 3401, never became usable, since one shard of floor 7 had no leader from 190 s on. The other eleven floors passed at 310 s.

| Time, s | Event |
|---|---|
| 14, 56 | Two of its eight first voters are destroyed, while the shard is dormant |
| 150 | Its leader proposes the first configuration. Walls leave few replicas in reach, so both dead voters keep their seats |
| 158 | A third voter is destroyed |
| 174, 182 | That configuration commits. The leader proposes to replace two voters |
| 190 | The leader is destroyed. Four of the eight old voters are left, with both other copies, and only the operator's recovery can continue |

Without the two dead voters, four of six would have been left. But the leader cannot tell them from live, distant ones within the 3 s that the first configuration waits:
an early vote is no sign of life, and a scoped route does not reach the low floors. Omitting every voter that has not replied by then would omit the low witnesses too, and with them the shards' protection against the loss of the pack.
Waiting for the failure detector's verdict would delay every upper shard's start. Neither was flown. A third way is untried: the dormant candidate asks its voters once more shortly before it lands.
