# Open work

What is missed, untried or newly found, worst first. [Known issues](../docs/known-issues.md) has the users' view.

## The next gain

**The top shards start late, and that now decides `field`.** Floors whose shards start in time are usable 13 to 22 s after they are seen. The last shard first commits 18 to 68 s after its scouts or
replicas arrive, because five of its eight first voters are at the entrance and each quorum round takes 2 to 7 s. The same cause fails 116-byte frames, 50% loss, one channel and `field-hardware`, and
failover. See [first voters](replication/decisions/first-voters.md) and the untried designs in [failover rounds](replication/decisions/failover-rounds.md#untried). `benchmarks.shard_outages`, `feed_lag` and
`time_breakdown` measure it.

## Wrong answers and losses that remain

1. **Verified floor** had 4 unsafe pixels of 283,442, in 2 of 100 buildings, at slits of 25 mm under a slab. No verified stretch of 2,889 routes was unsafe. Three later changes to it were not measured on those buildings.
   **Unverified stretches now cross a drop in 27 routes, against 3;** not traced. See [evidence against gaps](model/decisions/evidence-against-gaps.md).
2. **A turn of 5 degrees in flight** goes unnoticed in 95 of 305 cases, and 0.3 m with 3 degrees in 63. The radius covers neither. Steps of 0.5 m with 5 degrees were all found, on the flights that guided the design.
   Bays over 12 m away are not compared after a restart. A sortie from a blank checkpoint writes uncorrected, although another tablet has a map. See [pose steps](localization/decisions/pose-steps.md).
3. **A move of 0.1 m** is found on 92% of its area under drift, on one face only 21%, and sunken floor on 74%. Untried: the replica adds the step to its exact distance. Walls and ceilings hold "observed at T" for 85% only.
4. **[Old disks](replication/decisions/two-old-disks.md#what-remains):** a rollback of every copy, or of a replica together with a tablet's or a launch disk, can still lose deltas. Both lie outside the fault model. An automatic epoch would cover them.
5. **Incidents:** deltas of a sortie's first half are lost if every tablet is cut off from then on. A late or wiped tablet gets no earlier logs. A recovery within one launch does not read the archive. Read but not reproduced:
   a tablet that cannot write its archive stops writes, and an archive that ends in uncommitted entries can branch a checkpoint. One saved marker ended deleted with no recorded request; a broken connection is the likely cause, but unproven.
6. **Storage:** the owner is not in the rows' checksums. An upgraded database is not salvaged without its first page.
7. **Clocks:** `tilemesh node` takes the launch's moment from the system clock, and a fast host makes the others skip time. Launch beacons exist only on the hardware API, which the adapters should use. "Resume or new launch" is not on the page.

## Missed targets

Most are single simulated runs.

| Target | Result |
|---|---|
| `field` usable in 165 s, within 20 s of explored, on 25 MB, p99 8 s | [210 s in the median of nine seeds, and 265 s at worst](measurement/decisions/time-breakdown.md), explored at 162 s; p99 19 s. **The lag and the p99 have grown** with the faster flight. Today's packets alone need 24 MB; appends and their replies are 34% of all hops |
| `field-demo` in 55 s | 45 to 65 s on eight seeds. Earlier runs of 80 to 100 s are not traced |
| `field-1000` in 310 s, within 45 s of explored | 325 s and 68 s, on one seed. Three relays reach the tablet, and the price falls too slowly at the end. Conflict queries are a fifth of the hops |
| 1,001 processes in real time | 0.77 on one host; [over 40% stalls on eight](runtime/decisions/thousand-processes.md), with a clean audit after a power cut |
| 116-byte frames, 50% loss, one channel, `field-hardware` | None was usable in time. Distant votes were made more reliable afterwards, and not flown again. `field-hardware` had no lost scout, and was explored at 220 s |
| Failover in 10 s, 20 s at worst | 16 s and 48 s in nine runs; 13.5 s and 36 s in three with the slower flight |
| Intake of 14 kB/s, views under 10 s at four times the load | 13.1 to 13.9 kB/s on the bare mesh, stable under overload; p90 19.7 s |
| `pollard-dropout` drained in 90 s | No run drained. Backlog and `send_redundant` writes are not priced |
| Routing state 1.3 times; control within 50 ms | 1.44 times. Under saturation, longer sessions raised control's p99 from 1.2 to up to 2.9 s, and lowered fairness |
| Real buildings within twice the planned flight plus 20 s | Duplex, house and tunnel pass. The fire station takes 80 s against 76. **The sample garage has become slower:** 300 s or more against 234, with a limit of 281; not traced. All were flown before verification was started earlier among rooms |
| No reachable space is left | A door at a corridor's end can wait: one generated office took 348 s, against 177 before. Boxes of over 110,000 cells have only sectors. Gossip among rooms costs five times the air |
| 80% of `field-demo` verified; a route within 60 s | 54 to 60%, down from 61 to 64 with the stricter evidence; 2 of 4 taps. Summing across scouts would add 8 to 18 points |
| Five tablets delay the first by 10% | None on `field-demo`; 155 to 210 s on a tower, with 3.3 times the feed's bytes |
| A resurvey 20% faster | 130 s against 90. Nothing sends scouts to the last unobserved tiles |
| Less source in `viewer/` and `model/sampling/` | Both have grown |

## Not built, or never flown

- **Incident:** overlapping sorties, sorties under `plan` or on hardware, a sortie's region, the changes since a chosen sortie, scouts that come home, recall. Not flown: `incident` and `incident-demo` whole, 35 browsers, further tablets
  on several hosts, a mesh's further entrances. See [the design](runtime/decisions/incident.md).
- **Findings:** the thermal sensor, people and voids, their list, and the handover PDF. [Coordinates, GIS exports and TAK](tablet/decisions/map-coordinates.md) exist, and findings must be added to them.
- **Adapters:** nothing.
- **Not flown on this code:** `field` until legible or detailed, with two floors destroyed, or on real processes; `pollard`; the cell map with `far_reading = "none"` or a collapse.

## Stalls and failing seeds

- **A later sortie can write nothing,** if little is mapped near its entrance: `python -m testbed.independent.incident_search 402 1 --mode run`, and 404.
- `testbed.faults.search --tall --seeds 7102`: a deploying relay takes a relay without an uplink for contact. `--seeds 9510002`: three scouts with 8 x 6 pixels restart at 1.3 s, and never verify.
- If all scouts restart before the first write in a building of three floors or more, the map starts much later: 112 of 594 sound pairs verify each other, against 524. The fault searches have not run on new seeds since.
- A marked tile counted as seen only 18 s after a scout had reached it, in `test_task_of_a_scout_without_frames_passes_to_one_that_observes`; not traced. That test required the scout to be still within 7 m then.
  It now requires that it came within 3 m, so it no longer bounds that delay, and it has had no second reader.
- A shard that loses four first voters at once needs the operator. A restarted relay's cold start fails on 6 of 100 seeds.
- The summary calls destroyed and expired scouts "lost", and diagnosed a late `field-hardware` as "inaccurate". A marker may have any z.

## Tests and manual

- **Weaker than before, and not restored:** the thin-hazard flight needs 190 s for the 40% that it reached in 130 s (seed 5 is an expected failure at 130 s); two occupancy tests and the ROS export test; the sortie test's recall; the 16 x 12
  restart test; the bounds of unverified floor. Tests of double restarts now expect a recovery.
- **No second reader:** those of verified floor, the feed's three changed tests, the `same_floor` in the search's `slow_applies`, and the undecidable cases in `pose-steps.md`, `rivals.md` and `far-readings.md`.
- **Fragile:** flights in `tests/exploration` and `test_map_safety.py` flip with any change to the flight, and two expected failures there now pass by chance. The planted `accept_earlier_nonce` is caught by 1 of 31 seeds. The slow-channel
  mission, the released driver on channels, and `test_host_faults.py` each failed once on a loaded host, with no cause found.
- Many test files are named after incidents. The manual's pictures are old, and so are most figures in `docs/performance.md` and `docs/guarantees.md`.
