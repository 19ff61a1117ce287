# A passing outage shrank the voters, and a survivable loss then stopped every shard for good

An independent test of the core under load found it on real processes. The fault search had found related stalls earlier, and
had been taught to excuse them.

| Replicas | Faults; all outages ended at 130 s | Voters left | Alive at the end |
|---|---|---|---|
| 3 | One replica down, the tablet out of range, another replica destroyed | 2 | 2 replicas and the tablet |
| 3 | The tablet out of range, one replica destroyed, another restarted 35 s later | 3 | 2 replicas and the tablet |
| 5 | One replica down, the tablet out of range, two replicas destroyed | 4 | 3 replicas and the tablet |

No shard ever had a leader again.

## Cause

A leader dropped each voter that had been silent for 10 to 20 s, even without a replacement. Only a leader can add a voter, so
a dropped one was of no use when it returned to a shard that had lost its quorum meanwhile.

## Fix

- A voter that is dropped without a replacement stays in the configuration as a **reserve**. Half of the voters with more than half
  of the reserves are a majority. A reserve that replies becomes a voter again.
- Three voters of which one is silent now shrink to two. They used to stay three, which needed both survivors and allowed
  neither to restart.
- Only as many reserves as voters are kept, the latest ones. We first kept all, and seed 8801511 of the consensus search stalled:
  five of six reserves were gone for good, so nobody could show that they had not decided with one of the two restarted voters.
- A wiped reserve counts as the one lost disk if all voters reply. Without that, seed 117 of the search during repairs stalled.
- When one of three replicas is silent, the tablet becomes a reserve beside it. Its vote with one replica could commit no entry.
- Of an even count of voters without reserves, half that have not restarted are a quorum if one more replies, even from an empty
  disk. So a wipe beside a destroyed tablet heals. Our first form of that rule accepted any half. On paper, two wipes during one
  election then let two disjoint halves decide, so the half must now exclude the lowest id.

## Options

Only the last was built. The others were rejected by the counterexamples given.

| Option | Result |
|---|---|
| Never drop a voter without a replacement | No outage would matter. But losses minutes apart would add up: the tablet and one of three replicas, or three of five replicas, would stop every shard. Both are survived today |
| Drop only after some minutes | Has that defect for losses within the delay, and the old one for longer outages |
| Count a majority of the old voters as a quorum too | Unsafe. With voters A, B, C and a dropped T, {A, B} can decide; B is rolled back, and {B, C, T} decide again |
| Reserves that break ties | Chosen |

## What no rule can do

Take replicas A, B and C, and a silent tablet T. To survive "T is destroyed, and later C", A and B must be able to decide alone.
Now let T return, after A was destroyed and B restarted within one repair. B, C and T cannot tell that from "A and B went on alone,
A is cut off, and B has an old disk", where a leader among them would lose acknowledged deltas. So any rule gives up one of the two.
We give up the second, which needs three faults, two of them within seconds. It has an expected-failure test.

The same argument is the price of the reserves. Since half of the voters can decide with them, a restarted voter needs a reserve or
another voter to vouch for it. With three replicas, if the tablet and one replica are both gone for good, a restart now needs the
operator's recovery. Before, that depended on the order of the two losses. And once the tablet is gone for good, a replica that was
cut off no longer makes up for one that was destroyed meanwhile.

Seeds 910161 and 7351604 of the fault search still stall: the tablet is destroyed and a replica wiped within one repair, and other
replicas restart. We could take the empty disk as proof that no other is old. But a node may have been wiped long after the shard
went on without it, so that would let a single rollback fork the log. The search no longer excuses such a stall.

## Tests

On real processes, all shards of the three cases above now have a leader, and acknowledged 165, 174 and 181 deltas after the outages.

`tests/replication/raft/test_reserves.py`: 22 of its first 32 fault sequences stalled before the fix. It also checks, for every state of up to
six nodes, that any two quorums share a node that remembers. `tests/faults/test_lost_tablet.py` now requires progress of seeds
910005 and 7320175, and of a wipe 0.1 s after the tablet's destruction.

## A dead reserve became a voter again

An independent check found compound seed 9770002 stalled, in the previous release too. Two seconds after a crashed replica had been dropped, the leader made it a voter again,
and the next loss fell into that window. A reserve counted as returned if it had ever replied and was not suspected just then, and the suspicion can lapse without a message.
The first guess, that an outdated target still named it, changed nothing alone. A reserve now needs a reply that is later than its removal.

Seeds 9770007, 9770012 and 9770037 stalled [until three replicas dropped voters sooner](../decisions/failover-rounds.md#changes): a shard took over 20 s to drop a silent voter, and the next fault came first. That is the limit above, which the search's
shortest gap of 20 s does not allow for.

## Cost

Simulated `field-demo` on seeds 8821 to 8823 was usable at 60, 60 and 75 s before, and at 70, 65 and 60 s afterwards, with clean
audits. All nodes sent 20.9 MB in the three missions before, and 20.6 MB afterwards. The later code includes other fixes of the same release.
