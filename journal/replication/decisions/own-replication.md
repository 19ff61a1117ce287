# Why replication is our own code

## Problem

A replica can restart with an empty or an old disk and must then neither vote nor answer. The code
must run in a seeded simulator that crashes it between two writes, and over a mesh that is not TCP.

## Options

These findings date from before the first commit; they were not checked again.

| Option | Finding |
|---|---|
| PySyncObj | Restarting one of three nodes with an empty disk and isolating the leader lost an acknowledged entry. It reads the clock, uses pickle and never syncs appends |
| rraft-py | Sans-IO, but last changed in 2023, without a wheel, and its build failed |
| raftify | Tied to gRPC, experimental, without a wheel |
| Our own | Chosen |

Plain Raft assumes that a disk never forgets, so any library would have needed changes in its voting
and commit rules, which is where the risk is. The scenario that broke PySyncObj is now
`test_wiped_replica_elects_no_member_that_lacks_an_acknowledged_delta`.

## Departures from Raft

| Departure | Reason |
|---|---|
| Recovery after every start | See [replica-recovery.md](replica-recovery.md) |
| The vote is not stored; a replica never votes in the term that it starts with | A stored vote names a node, not a boot, so a rolled-back candidate could collect it twice |
| Replies echo a round number instead of carrying a boot id | Random boot ids have no order. When the leader hears of a restart, it ignores replies to all earlier rounds |
| One entry swaps a member, under a joint quorum until it is known to be committed | Every quorum then holds two of the old members, which recovery needs |
| Followers infer the commit | See [tile-ownership.md](tile-ownership.md) |

Removing the dead member and then adding the new one was rejected on paper. With two voters, the
leader and the newcomer could commit the addition alone; if the leader were then rolled back, nobody
whom it knows to ask would remember the newcomer.

## What checks it

`tests/replication/search.py` injects about 26 faults per seed. The last 2,000 seeds (122,755
applied deltas and 710 new memberships) had no violation and no stall. Of 60 seeds, this many catch each planted bug:

| Plant | Seeds |
|---|---|
| No fsync | 59 |
| No duplicate check | 57 |
| Age before duplicate | 36 |
| No recovery | 22 |
| Read below the reader's version | 19 |
| Acknowledgement after one copy | 18 |
| Voting while recovering | 13 |

One plant, recovering from the leader's report alone, caused no safety violation in 150 seeds, so it has
a scripted test instead: `test_rolled_back_replica_does_not_help_the_leader_that_it_voted_out`.

The search's first version passed 400 seeds at once, which meant little: it had seen 16 replacements.
With the replacement timeout at 5 s in half of the seeds, and more load, it found three bugs in the next 1,000.
