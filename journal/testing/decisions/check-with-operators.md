# A repeatable check of the promises, with operators on every tablet

## Problem

The independent checker read only the nodes' own histories. What a browser gets from a tablet, and what happens to its markers, had been checked once, by [scripts that were not kept](check-of-operations.md).
Those had found three wrong answers, so that is where new ones were likely. The tester wrote none of the product's code.

## Method

`python -m testbed.independent.live_check FIRST_SEED SEED_COUNT` flies real processes through the command line. [The promises](../../../tests/independent/promises.md) list each check.

| Family | Mission | Faults |
|---|---|---|
| `launch` | 9 to 13 exploring drones | Lost disks and outages in the take-off, and again during a repair; a partition |
| `hotspot` | 15 drones, six of them on one landing, two tablets | Three scouts out of range for 70 s. Every 45 s: a leader's disk, and outages of a leader, two scouts and a tablet. A partition |
| `collapse` | 16 drones, three floors, two tablets | A floor falls and destroys its drones. A tablet fails, and one is destroyed |
| `one-floor` | 10 drones, two tablets | Those of one such 45 s. Then all six replicas are destroyed, or four |
| `sorties`, `stranded`, `overlap` | Two or three sorties and tablets | In each sortie a tablet, a leader and a scout. Between them, a tablet's disk. In `stranded`, no replica comes home |
| `handover` | Two sorties and tablets | One tablet misses the end of the first sortie, and the other the start of the second |
| `hosts` | Two sorties on four hosts of `tilemesh node`, with `tilemesh sortie` and `collect` | SIGKILL of one, two or all hosts, twice in each sortie |
| `site` | Two sorties of `incident-demo`, three tablets | As `hotspot` in each sortie. Between them a collapse, and a tablet is destroyed |
| `field` | `field`, as 241 processes | Its own, and from 60 to 195 s those of `hotspot`, with four times as many nodes in each outage |
| `incident` | Two sorties of `incident`, of 240 drones and 240 s each, and five tablets | As `field`, for 90 s of each sortie. Between them a collapse, and a tablet is destroyed |

Each write of a marker has a unique text, and its record names the texts that its author had seen. That gives the order in which writes replace each other, without the product's version vectors.

**The check can fail.** On the code before their fixes, `handover` reported the [missing markers](../../tablet/decisions/markers-across-sorties.md) in 70 answers, and `one-floor` reported
[645 lost deltas](../../replication/decisions/withheld-acknowledgements.md#a-building-of-one-floor). Each check of the HTTP record also has a test with a planted defect.

## Results

| Code | Missions | Nodes' reads | Acknowledgements | HTTP reads answered | HTTP writes answered | Faults on nodes, besides partitions and the hosts' power cuts |
|---|---|---|---|---|---|---|
| While it changed | 35 small ones, `site` among them | 76,606 | 29,551 | 28,373 | 2,565 | 324 |
| Final, 3d7579be | 16 small ones, of all nine families | 32,527 | 13,490 | 12,878 | 1,105 | 153 |
| Final | `field`, seed 9104410 | 46,705 | 18,290 | 1,471 | 134 | 68 |
| Final | `incident`, seed 9104410 | 31,100 | 437 | 14,533 | 1,248 | 87 |

The machine was shared, so most runs did not hold their speed. `field` and `incident` ran at once, and stalled for 22% and for 22 to 66% of the time. No run repeats exactly.

On the final code, no acknowledged delta was destroyed or applied twice, no version fell or had two contents, and no complete list lacked a saved marker. Three missions failed a check:

- **`field`: one of 19,364 deltas had no outcome after 216 s.** It was applied once, on four disks. Its shard's leader had changed, and its scout had flown three floors away, where it had few neighbours. The cause is not traced. The map was usable at 240 s.
- **`sorties` 9104401: a sortie of two scouts wrote nothing.** One hit the building, and the other never verified its pose.
- **`incident`: the last map lacks 57 of the first sortie's 361 acknowledged deltas,** and the audit fails with 75 violations. The ids of all 437 acknowledged deltas are in a tablet's archive, and `acknowledged_lost` is 0.
  - A radio time of 240 s is far too short for 240 drones: 12,567 deltas stayed unanswered, and the map had 14% of what was seen. The 57 are on two of the four remaining tablets, which had not restored them when the second sortie closed.
  - The operators approved 42 recoveries, the first at 147 s, which is 33 s before the closing time. Nine acknowledged deltas are only in a log that one of those has superseded. Why those shards counted as stalled is not traced.
  - The checker also reported one delta and six checkpoints that `tilemesh replay` does not list, and 1,794 reads of versions that no replayed log has. The audit, which also reads superseded and lost logs, accepts them. With sorties, the checker reads neither, so these have no independent verdict.
  - Two tablets lacked some of the last sortie's deltas, in 30 cases, and one delta's id is in a single archive. An acknowledgement waits for two tablets in contact, or the only one.

So `incident` at its packaged radio time of 1,800 s remains unchecked on real processes.

## Findings

| Finding | Cause | State |
|---|---|---|
| A rolled-back tablet answered 503 until the mission ended, and then version 3 of a tile after version 10 | The guard applied only while the mission ran | Fixed by the page's author. `tilemesh view` has no shards to ask, which [Guarantees](../../../docs/guarantees.md) now states |
| The page drew a route from an older graph than the tiles that it had shown, with a warning. Found by reading | The last graph of that width can be of any age | Fixed by the page's author |
| The test of the ROS export asserted nothing about free pixels | Its flight verifies no flat floor, so both sets that it compared were empty | Restored |

**Wrong guesses,** all in the check itself:

- The first `handover` passed on the faulty code. Its outage began 1 s after the launch, which was enough for the other tablet to hand its markers over.
- The first `collapse` stalled for good: half of the voters were lost, and nobody approved the recovery. The operators now do, after 60 s.
- After a recovery on one floor, 174 acknowledgements named versions that no log had. They were in a superseded log of the archives, which `tilemesh replay` omits. The check now replays a prefix of that file.
- Two live copies could not be shown for a shard whose disks were all destroyed. The members of all shards count then, which is weaker.
- In a run of `field-hardware` that did not drain, 32 deltas of the last two seconds seemed to have one copy. The checker compared unapplied records with their owners' tags, which differ.
- At three times real time on a loaded machine, `hosts` once started a sortie's hosts 50 to 100 s late, and that sortie acknowledged nothing. One host started after its radio time, so the audit refused the run, which the check had not
  noticed. It now reports that, and `hosts` flies in real time.
- A second sortie from an unmapped entrance wrote nothing in its 75 s, since no scout of 16 x 12 pixels found a match. That is safe, and `handover` now launches from the first entrance.

## Second reading

| Test | Verdict |
|---|---|
| The ROS export | Was empty for free pixels. Every second row now counts as verified, and over 80% of it must be free, as in the last release |
| The sortie's recall on real processes | Restored from over 0 to over 0.8. It was 0.9 once, and four runs gave 0.87 to 0.95 |
| A turn of 5 degrees | Restored to 10 s for two of three flights. The planned one without drift misses a turn at 10 s, and keeps 20 s |
| The task of a scout without frames | Bounded again: the tablet must know within 20 s of the arrival. It took 9 s |
| The two occupancy tests | As strict as in the last release. Only a margin that was deleted since had made them stricter |
| The followers' climb | **Stays weaker.** Without the taught shaft, the three seeds climb at 0.50 to 0.58 m/s, against a limit of 0.7. Nothing shows that a passage which a drone has found speeds up its followers |
| Thin hazards | **Stays weaker** on usefulness, and is as strict on safety. At 130 s, one seed has two verified routes of the four required, and the other under 40% of its floor verified |
| A person's picture | **Stays at 55 s.** At 40 s, two of four candidates have no colour |
| The bounds of unverified floor | **Stay weaker** than the last release's: 0.2% over a drop against 0.05%, and 2% beside one against 0.3%. The product reached 0.19% and just over 2% before its plans trimmed open edges. Verified floor allows no error |
| Four restarted scouts of 16 x 12 pixels | **Stays weaker:** only those that two walls confirm must write. The others could only be trusted without evidence |
| Observation times after a restart | Accepted. A changed tile may get an earlier time, which is the safe side, and 80% of the tiles must be unchanged |
| The two planted bugs | As strict. Each must still be reported as a violation of its promise |
| Findings and homing | Accepted. Each asserts an outcome against the true world |
| The consensus search's client, and its stall with two in-sync members | Accepted. A test shows that a scout searches in the same way. The stall takes a lost disk and a restart, and the search still checks it with a recovery |
| The proof of a stall, if all in-sync disks lack a known commit | Accepted. It takes two old disks, and electing either would lose that commit |
| The hosts' faults by the mission's clock; the order of one mutation's seeds; the guard that a thin hazard was hidden at any checked time; the ROS export at 30 s | As strict |
| The recovery from a short log, with the destroyed logs kept | Accepted. They verify only reads, and nothing acknowledged may be lost |
| The fault search's check of bases, without the findings' section | As strict for every section that depends on a base |

A later reading, of the tests that changed with the rules against lone gaps and with the removal of wall time:

| Test | Verdict |
|---|---|
| The page's verification | **Weaker:** the route may appear at 50 s instead of 25 s. It took 31 s |
| A refused delta's searched floor | Stricter on delivery. Restored: it checks the last view again, and excuses only the cells that a retraction has voided |
| MuJoCo's recall | Its bounds are kept. That a recalled run exits with 0 by itself is tested again, on the short mission |
| Two sorties on hosts | **Weaker:** its lockstep disables time skips and the timeouts of silence |
| The deployment | Restored: the refusal of an ended mission is tested with plans of one host and of three |
| Disclosures, limits, TAK, shared air, the mesh's replays, sorties | As strict |

The fixes of [the last check](check-of-operations.md#findings) hold. One limit remains there: a sortie that uses over 1,000 marker numbers runs into the next one's range.

The viewer's new caches gave the same JSON as the old ones for 140 shuffled, concurrent queries of plans, routes, progress, changes and findings, at seven times of a collapse.
