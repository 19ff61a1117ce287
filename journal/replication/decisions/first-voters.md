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
