# Some stalls and losses remain, since every protocol that ends them causes a worse one

The fault searches and independent tests of the core left these cases as expected failures. Each has a second run in which the deciding
nodes have the same disks and receive the same messages, so they must act alike in both. No code was changed. A, B and C are replicas,
and T is the tablet.

| Case, and its test | The run that looks the same | What acting differently would cost |
|---|---|---|
| B and C start without the host of A and T, and elect no leader (`test_hosts.py`) | A, B and T started without C and acknowledged deltas. B is rolled back to its launch disk, and A's host is cut off | One rollback would lose acknowledged deltas |
| A and B return with old disks, C is down, and they elect a short log (`test_old_disks.py`) | C was destroyed when those disks were current, and A and B lost power | One destruction and a power cut would stop the shard |
| C and T are destroyed, minutes apart. A restarts, and the shard stops (`test_reserves.py`) | C and T were only away. They returned while B was cut off, and wrote with A. A is rolled back, and C and T are cut off | One rollback would lose acknowledged deltas |
| T is away, A is destroyed and B restarts at once. The shard stops (`test_reserves.py`) | A and B went on without T and C. B is rolled back, and A is cut off | The same |
| T is destroyed, A is wiped, and B and C restart at once. The shard stops (`test_lost_tablet.py`) | A, B and T went on without C. A is wiped, B is rolled back, and T is cut off | An old and an empty disk would lose deltas, where they now stall |

## Why the second run cannot be ruled out

**The first election.** If any two of three hosts may start, two such pairs share one host. With three or four replicas, some host has
only one voter, so one rollback erases all that the pairs have in common. The needed host can be chosen, but not avoided. Omitting
the launch from the restarts does not help, since a rolled-back launch disk says the same.

**Two old disks.** A witness that confirmed every write would tell the runs apart while it is in reach. With three replicas that is
the tablet, and writes must go on without it. [The window is narrowed](two-old-disks-elected-a-short-log.md) instead.

**Reserves.** The third case disappears if A, C and T may not go on without B. That was the earlier protocol, in which
[a passing outage and one loss stopped every shard](outage-shrank-the-voters.md). The fourth disappears if A and B may not go on alone,
and then two losses that are minutes apart stop it. Both alternatives stall after fewer faults.

**A lost tablet beside a wipe.** Both runs lose two disks at once, so both are beyond the fault model, and this one is a choice. We
stop, since the operator's recovery ends a stall and nothing ends a loss.

## Copies on one floor

While every reachable replica lies on one floor, no protocol can store a copy elsewhere, so it either acknowledges on that floor or
waits (`test_copy_limits.py`). The replicas cannot tell others that will return from others that are destroyed, so a wait without a
timeout may never end, and one with a timeout only postpones the case. While it waits, the evidence has one copy in a scout's memory,
is shed when that fills, and does not reach the tablet. An acknowledged delta has two copies on flash, and reaches the tablet, whose
view a recovery merges again. So writes go on.

## A reader and two epochs

After a recovery during a partition, a reader that has lost its state can get the earlier epoch from the other side
(`test_override.py`). That side has a quorum, and receives the same messages as if the survivor had crashed, where it must answer. The
reader has nothing left to tell it. The survivor's side cannot wait either, since it receives the same messages as if the others were
destroyed. So the operator's decision is the only protection. The earlier epoch ends when the sides meet, or 30 s after any client
names the later one.
