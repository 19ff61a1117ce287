# Three copies, an even count of voters, and a seal

## The problem

Under field conditions the [in-sync protocol](in-sync-witnesses.md) kept its rules and still failed its users:

| Case | Result | Root cause |
|---|---|---|
| Two of five replicas destroyed | 13 acknowledged deltas lost | A live member had been dropped after 4 s, so they had two copies |
| `field`, floors 4 and 5 destroyed | 5 lost, eight shards stalled | Members and witnesses flew in one pack |
| `field-demo`, 3.5% of seeds | All shards stalled | Two dead voters of five, and a third restarted |
| A minority lost at launch | Stalled | The launch counts as a restart, which needed 5 of 7 or 3 of 3 |
| All restart during a change of voters | Stalled | A new voter had not yet stored that it is one, and disowned its state |
| A long copy | Leaders deposed, again and again | A follower that replied but had not caught up counted as silent |

## An even count of voters

A restarted voter may have an old disk, so two quorums must share two such voters. Of seven, that takes five,
one more than a majority. Of eight it also takes five, which is just the majority. So eight voters survive any
three losses while all others restart, and so do six with two, and four with one. The quorum rule did not change.

| Option | Verdict |
|---|---|
| Remove dead voters sooner | Done (about 14 s, not 27), but the two deaths can be 0.1 s before the restart |
| Scouts as witnesses | Not built. A scout has no disk, so it counts for nothing at launch or after a restart, and only replicas that it has written to have a route to it |
| The tablet as a witness | Chosen. It has a disk and a route from everywhere. Only changes of the configuration need it, and a lost tablet is dropped like any witness |
| The tablet in every launch configuration | Failed: four replicas and an absent tablet survived no loss at launch. It now only makes an odd count even |
| A drone's position as proof of its first start | Rejected: no safety rule may depend on one |

## Three copies

A slow member now delays commits. A lost one seals the log, and a spare replaces it. Two copies remain as a
last resort, since they are the promise. With a long log and a dead member, waiting protects nothing: the old
entries have only the two copies anyway.

My first version replaced a member as soon as it was silent for 3 s. With 30% loss end to end and delays of up to 1 s,
that made 12 replacements in 600 s. Replacements in 600 s of that test, over several seeds:

| Variant | Seeds with a replacement |
|---|---|
| Before this work (with 50 to 77 configurations each) | 6 of 20 |
| Replace after four reply timeouts; retry a silent member every 0.4 s | 12 of 30 |
| Also no backoff toward a member whose beacons arrive | 5 of 30 |
| Also retry such a neighbour every 0.8 s, and hurry only on links without recent loss | 0 of 30 |

Nearly all false alarms were a handful of lost attempts, not silence: the evidence is the count of attempts, not the time.

A swarm of three replicas cannot outlast two losses, so it drops its slowest member after two round trips, as a majority would.

## The seal

A lone survivor that restarts cannot prove that its disk is current. That is fundamental only until the witnesses
have been told where the log ends. The leader now says so when it stops for a lost member, or is the last one left.
Sealing for every late member failed: under congestion each seal cost two rounds among all voters, which made more members late.
The remaining stall needs all three members to fail within the detection time, about 4 s.

My wrong guess: let the seal replace the in-sync set. A follower that stores the seal before the sealed entries
would then be eligible for nothing, so the set stays as well.

## Packs

A write waits while the members are within two adjacent floors, and the leader takes a landed replica elsewhere.
Taking any replica that happened to be two floors away moved a shard of `demo` at 7 s, only to move it again.
First witnesses come from the lowest floors, since every replica for an upper floor passes through the same pack.
A witness's cost for crowding a floor was below its cost for flying and moving, which left four voters on the
two floors that were then destroyed. It now outweighs both.

That still stalled 17 shards when floors 4 and 5 of `field` were destroyed at 70 s, with the whole pack on them.
Most had never been written, but an election at the entrance had made their members the only eligible ones. A shard
now stays dormant until it is needed. An earlier prototype of that had failed, since a launch needed five of seven
voters and nobody replaced dead ones. Now it needs a majority, and two missing voters wake the shard.

## The search

| Plant | Before | Change to the search |
|---|---|---|
| Three new plants of the seal | One caught | A mix that interrupts repairs and hides their configurations catches all |
| Commit before the leader's own configuration; a lagging member elected; a restarted member confirms | Not caught in 200 seeds, since they need two copies or a deposed leader that stays | Hasty seeds go on with two copies at once, leaders stay for 30 s, and the third member is cut off |
| A tablet that forgets its vote | | Scripted: it needs a rollback beside the tablet's restart |

## Outages in field missions

These are simulated measurements, not promises. The targets are 10 s for the outage after one loss, and 30 s after a double loss.
`python -m benchmarks.fault_missions failover` measures one fault.

| Mission | Longest outage of any shard |
|---|---|
| `field-demo` with its packaged faults, 75 seeds | Median 14 s, at most 34 s |
| `field-demo`, two of five replicas destroyed at a random time, 152 seeds | Median 24 s. About one in six exceeds 30 s, and three exceeded 57 s |
| `field`, after the crash of its busiest leader | 55 to 85 s |

Writes wait for a third copy, so the outage grows with [the log to copy](../../../docs/replication.md) and with the load on the radio.
