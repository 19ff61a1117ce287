# A quorum allows for two old disks while a replica is silent

## Problem

[An independent check](../../testing/decisions/check-of-the-redesigns.md#two-arguments) rolled two of three replicas back to a configuration with two members
in sync. With a tablet that had missed the later configuration, they elected a log without an acknowledged delta, which the silent third replica held.

I took the two members in sync for the cause, and that was wrong. `RevivalSearch` lets two members and a bare majority go on, rolls those two back, and
joins them with the voters that missed it. It broke 12 of its first 20 seeds, with 3, 5, 7 and 9 replicas. Above three, the old configuration had three
members in sync, and the third had not even restarted. The cause was the quorum: it shared only two restarted nodes with an earlier one.

## Rule

Call a responder *suspect* if it is a replica that has restarted since the configuration named it. A quorum must leave no majority among the silent nodes,
those with a lost disk, and any two suspects. One lost disk stands for one of the two suspects. The rule does not apply if every replica answers.

## Proof

Let at most two disks be old or empty, a tablet's empty one included, and let the old ones be of replicas that were named after launch. Let a candidate win under configuration C, and let an in-sync member H
still hold a committed entry.

1. Suppose that the entry was committed under a configuration after C. The first such configuration needed a majority M of C, whose nodes had stored it.
2. A node that remembers that refuses the candidate. So each node of M is silent, has lost its disk, or is one of the old disks.
3. An old disk needs a restart, so its node is a suspect. Then M is a majority that the rule excludes, unless every replica has answered.
4. If every replica has answered, H has. It has stored the later leader's term, and refuses, or votes with its longer log.
5. So the entry was committed under C or earlier, and H is in sync in C. A restarted candidate then needs the vote of an unchanged member or of all
   members, and a log as recent as theirs. One of those is current, unless every copy is old.

A deposed leader needs the same quorum to commit a configuration, so steps 1 to 4 hold for it too. `test_reserves.py` checks step 3 for every state of up to
six nodes.

## Options

Any two quorums must share three nodes that may have restarted, instead of two. Either the writing side or the electing side pays for the third.

| Option | Cost | Result |
|---|---|---|
| Acknowledge only once a larger quorum has the configuration | No acknowledgement after the loss of one of four voters or three of eight, with no restart at all. Versions would still be used twice | Not built |
| Refuse only with two members in sync | Small | Leaves the larger swarms' loss |
| A larger quorum after any two restarts | 49 of 276 tests of stalls failed | 41 of them were launches, whose first start looks like a restart, or restarts of the tablet |
| **The same, for two replicas that were named after launch** | 8 of those 276 | Chosen |
| Begin an epoch instead of waiting, and restore the deltas when their holder returns | No stall. But readers miss acknowledged deltas meanwhile, a routine power cut gets a recovery's weaker promises, and it uses up to one epoch per replica | Not built. It is what the operator can choose, knowing whether a replica is destroyed |

The cost is the operator's recovery after two restarts beside a bare majority. Three things keep it small:

- If all replicas answer, nothing changes. So three replicas survive a power cut without their tablet.
- A shard with at most six voters asks all replicas, if the swarm has at most 16. Without that, two restarts soon after a recovery or a partition stalled
  with every replica alive (seed 5200019, of nine replicas).
- Four voters drop their reserves after 100 s. Any two of them are a majority with the reserves, so one destroyed replica of four would have made every
  later power cut a stall. In return, a replica that is away for longer no longer makes up for a double loss.

With eight voters, a stall needs three lost voters and two restarts within one repair.

## What remains

- **Every copy is old.** No disk holds the delta, and no node can tell that from a power cut. Its version is used again unless a running voter has heard of
  the commit. Only an epoch for each restart of all members would prevent that.
- **One of the two old disks is a tablet's, or from before its node was named.** Covering those is the third option above. A new epoch would suit them, since
  waiting does not.

### No rule can tell these worlds apart

**Every copy is old.** Compare a power cut at time t with a mission that goes on until u, and is then restored from images of time t. The replicas' disks are equal, and the deltas of
the time between are on none of them. So no rule can keep those deltas; a scout frees them with the acknowledgement. A tablet's archive is the only remedy, where it exists.

**A tablet's old disk and a replica's.** Take three replicas and a tablet, and copy the disks of replica 1 and the tablet. Cut replica 2 off.

| | Then | Required |
|---|---|---|
| World A | 1, 3 and the tablet drop 2, and acknowledge a delta. 3 is cut off, and the two disks are restored | Wait for 3 |
| World B | 3 is destroyed, and 1 and the tablet crash and restart. Nothing has been written | Resume |

Replicas 1 and 2 and the tablet have the same disks in both, and get the same messages. In A, they elect a log without the delta, and use its version again. When 3 returns, it truncates that entry like any
uncommitted one if it had not heard of the commit, so nothing is restored or reported.

So a rule can only wait in both. Counting the tablet as a suspect is a change of one condition in `tolerates_two_old_disks`, and kept the delta in six of six variants of A. It also made 12 of the 487 tests of
consensus and placement fail, 11 of them because a world like B then needs the operator. B has one lost disk, which the fault model allows; A has two old ones, which it does not. The rule therefore stays. A launch disk gives the same pair of
worlds, with a first start in place of the restart.

**A new epoch instead of the wait** was then built: `experiments/epoch_after_tablet_restart.patch`. A candidate whose votes cannot rule out those two disks waits 15 s for more, and then begins an epoch by an ordinary election.
In three of three variants of A, no version was used twice, and the returning replica restored the delta. But B gets the same treatment. Of 740 tests of replication, 11 then saw a new epoch after faults within the model, and three
fault searches failed, with "the outcome differs from what was applied". That would give an ordinary restart a recovery's weaker promises, and 15 s more without writes, to cover two rollbacks at once. So it is not in the product.
`tests/replication/raft/test_old_tablet_disk.py` shows A as an expected failure.

**An epoch after each restart of all members** was built too: `experiments/epoch_after_full_restart.patch`. After all three disks were restored once, the next version was then a new one. It is not in the product:

- Every power cut begins an epoch. Of 42 tests of restarts and searches, 8 then saw one after faults within the model.
- An epoch belongs to one replica, so a new one uses up to `replica_count` of a sortie's `2 * replica_count + 1`. Two power cuts can leave none for the operator's recovery, and the shard then stalls for good.
- The epoch is chosen from the restored disks. A second restore of the same images can choose it again, and then the versions repeat after all.

`test_version_is_not_used_again_after_every_disk_is_restored` is the expected failure. It saves no delta in any case.

The rule hides three planted bugs of the weaker rule from the search. Their tests now switch it off.
