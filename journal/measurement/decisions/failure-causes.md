# Naming the cause of a late map

## Problem

The report named the resource with the largest utilization as the binding limit. The flight's "utilization" was the share of the time
until the scouts had seen enough, which is 100% if they never do, so it won whenever the swarm failed early. Faults were ignored.

## Options

| Option | Result |
|---|---|
| A threshold on the largest utilization | Says "none" correctly, but names no outage, and blames a radio that bulk appearance keeps busy while the map is on time |
| Blame any fault that overlaps the wait | Wrong for every packaged mission: the leader's crash overlaps it, and an election heals that |
| Fly the mission again without each fault | Exact, but takes a mission per fault, and seeds diverge |
| **An ordered list of causes, each with its own evidence** | Chosen; docs/scoring.md has the list |

A fault counts only if it blocks delivery whatever the swarm does, covers half of the wait, and ended before the map was usable.

## Runs whose cause is known

One simulated seed each, of `field-demo` unless named.

| Set | Busiest radio; chip | Said before | Says now |
|---|---|---|---|
| Tablet down from 15 to 135 s | | A radio that was 40% busy | An outage of the tablet for 120 s |
| `compute_mflop_s=3` | 4%; 100% | The flight | The chip |
| `bitrate_kbit_s=20` | 71%; 11% | The flight | The radio |
| Every replica destroyed | 8%; 11% | The flight | The replicas, 5 of 5 |
| Six floors on planned flights, the replicas of the lowest two destroyed | | No cause | 33 drones are cut off |

A saturated radio is far from 100% busy, because of backoff and turnaround, so its threshold is lower than the chip's.
The threshold of 60% rests on two runs: the 71% above, and 51 to 53% for the busiest radio of a `field` that its mesh delayed.

## Wrong guesses

- I first put stalled shards before cut-off drones. With the lowest replicas destroyed, one shard stalls too, and the summary advised a
  recovery that could not have helped.
- Exploring scouts land on a reserve, so none was ever "exhausted", and the summary blamed the end of the sensors. A reserve of 20% of the
  flight time missed one scout of five at a limit of 15 s; it is now at least 10 s.

## Stalled shards

The summary advised the lossy recovery whenever one voter was down. It now does so only if the voters that are destroyed or wiped leave no
quorum. If they are only down, it says to restart them; if a quorum is running, to wait.

## Limits

One cause is named. Where none has enough evidence, the report [lists the candidates](../bugs/mesh-blamed-by-elimination.md).
