# An independent check of incidents, and a second reading of two arguments

## Problem

Sorties, archives, several tablets, the quorum for two old disks and cheaper link acknowledgements were tested only by their authors. The independent
checker could not read a run whose replicas' disks are gone. The tester wrote none of that code.

## Decision

The checker follows each tile from the last sortie back through the checkpoints' origins, and counts every delta on that path.
[Seven checks](../../../tests/independent/promises.md#incidents) replace the nine that need the replicas' disks. It reads the origins from the files,
since no client reads most tiles' first versions. The price showed within the hour: an origin got two more fields, and the reader had assumed four.

## What was run

| Missions | Faults | Reads, submissions and acknowledgements | Result |
|---|---|---|---|
| 9 random incidents on real processes, 22 sorties, 14 x 12 m | 72 | 21,714 | Clean |
| 6 of that size, simulated, 16 sorties | 40 | 16,628 | Clean |
| 10 of 24 x 20 m, simulated, 27 sorties | 89 | 31,346 | One sortie wrote nothing |
| 4 with four sorties, each launched from a tablet that was cut off, as a rule | 24 | 15,927 | Clean |
| 2 on three hosts on loopback, with two tablets | 1 pause, 2 kills and 2 interruptions of a host; 2 wipes | 4,269 | Clean |
| 2 on real processes, with an HTTP client on each of three tablets, over two sorties | 16 | 170 writes of markers and regions, 632 reads | The surviving tablets converged |
| 5 of 24 x 20 m on real processes after the fixes, 12 sorties | 39 | 12,953 | Two sorties wrote nothing |
| 14 new seeds of the consensus search | Over 250 | 466 applied deltas | Clean |

One saved marker ended deleted with no deletion in the client's record. Its tombstone dates from the end of a sortie, and the client had not recorded its five
requests whose connections broke, so one of those is the likely cause. No other saved write was missing.

Links were tested on the bare mesh with 1,200 messages, half of them expendable, under forged acknowledgements and delayed and repeated frames. No other message
was lost, none arrived twice, and no memory leaked. Map coordinates got NaN, infinity, lone surrogates, the limits of UTM, 180° of longitude and an empty map.
Each gave a clear error or a file that parses.

The congestion price was in force in the later missions, but these swarms are too small to overload the feed.

**Wrong guess:** that a small building tests the archive. In 14 x 12 m, three or four of five replicas land within 3 m of an entrance, and their disks
fill every gap. In 24 x 20 m two still did, so both attempts to lose a delta with a single tablet failed: a cut at 40 s, and a wipe at 99 s of 100. After the cut,
85 of the 99 earlier deltas were on landed disks alone. The test on real processes therefore launches its second sortie before such disks can be read.

## Findings

| Finding | State |
|---|---|
| An idle shard forgot under a new leader that only the archive protected its deltas. A wiped tablet then never fetched them again, and a collapse at any later time would have lost them | Fixed: a new leader checks the spread once |
| Late in a sortie, an acknowledgement waits for the archive. That compared indices without terms, so an archived entry that a later leader had replaced counted | Fixed |
| Two radio outages, one of each tablet in consecutive sorties, left about 150 acknowledged deltas out of the map for good, and merged four views twice | Fixed by the origins' prefixes; that mission now passes these checks |
| The guarantees did not mention the radio time, after which one tablet's disk can be the only copy | Stated there now |
| A later sortie whose scouts find too little mapped surface near their entrance stays unverified, and writes nothing | Open. Seed 207 passes since scouts search longer, but seeds 402 and 404 on real processes do not |
| The fault search no longer caught a planted acknowledgement of an unconfirmed inherited entry: 0 of 15 seeds. Three replicas now withhold, which delays the wrong answer until a copy exists again | Fixed: that mix sets `placement = "same_floor"`, and 5 of 14 seeds catch it |
| The summary counts scouts whose radio time has ended as lost | Open |
| A marker may have any height, also one far from its floor, and the GIS exports keep it | Open |

Two more follow from the code, and were not reproduced. A tablet in contact whose archive cannot be written holds back the archived index, and so stops
writes although the other tablet is sound. An archive that ends in uncommitted entries can put a checkpoint on another branch, without any recovery.

## Two old disks

[The proof](../../replication/decisions/two-old-disks.md#proof) holds, with one correction. The rule counts a tablet's empty disk as one of the two, so
the premise must too. Step 4 relies on the refusal: a candidate compares logs only with the members of its own configuration. A holder does refuse, since
appends carry the configuration to a follower that lacks it.

Neither open case is within the fault model of one disk per shard at a time. An acknowledgement needs two in-sync members, so "every copy is old" takes
two disks. The other case takes two by its wording: one old disk of any kind is covered by the earlier rule, which exempts neither tablets nor voters from before
the launch. But a disk stays old until its node has caught up, so a tablet that is rolled back and then cut off is that one disk, for every shard in which it votes.

Each weakened test now requires a stall of 120 s, a recovery, every delta and a further write, and the nearest case that the rule allows still
requires progress. The stall proof restates the rule without the product's code, and the searches accept it only after a replica's destruction. One case had been dropped instead: a
lost shard record beside a destroyed third replica. It is back, as a stall and a recovery.

## Undecidable poses

- **The true place is unmapped.** The [argument](../../localization/decisions/rivals.md#what-cannot-be-decided) holds: frames, odometry and map are equal, and the signal
  strength may say nothing. Accepting the pose is still a choice of availability, which the known issues state.
- **A reset within 5 s of the launch.** The [argument](../../localization/decisions/unique-matches.md#what-remains) holds for one scout's own inputs, but not for the swarm's. In
  the second world an earlier boot has sent frames, which a neighbour may remember, and other scouts map the same entrance. So it is undecidable only if
  all those frames were lost and the scout is alone. Otherwise it is unchecked, and "cannot be decided" says too much.

## Progress after a collision

The test on real processes had excused every check of progress once a collision took a third of five replicas. It now excuses only the tiles of the shards
that the report finds without a quorum. With a third replica destroyed at 74 s, four of five shards stalled, and the fifth passed every check.

## Other replaced tests

- `test_real_processes_continue_after_the_loss_of_a_tablet` had lost its bound on recall, which counts what scouts see after the closing time. It now requires
  the surviving tablet to show the last logged state of every tile, which does not depend on the flights.
- `test_writes_stop_while_the_tablet_is_too_far_behind` compares commit indices instead of acknowledgements, which is stricter.
- The scouts' memory test no longer has an allowance, which is stricter.
- The test of position reports counts gossip instead of positions, since gossip has become the rarer. All but a scout's first must share a packet, which is as strict.
