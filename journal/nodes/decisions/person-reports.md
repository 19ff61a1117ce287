# Reports of people: an alert and a delta

## The problem

A person must be on the list within 20 s of the first frame, and must then survive what any evidence survives. On `field`, a floor's shard first commits 18 to 68 s after the drones arrive.

## Options

| Way | Time from the alert until it delivers, on `field` seed 2 | Survives |
|---|---|---|
| The shard's log and the feed | 16 s in the median, 56 s at the 90th percentile, 108 s at worst | All that a delta does |
| An alert to each tablet | 0: the whole delay, with the detector's wait, was 4 s, and 8 s at the 90th percentile | Only the tablets that were in contact |
| Alerts, and registers for every report | Not built | Not a time without any tablet, and searched floor needs a layer of the tile anyway |

Both of the first two are used. A report is immutable and is its own identity, so the two ways need no agreement: the tablet takes the union. In one run, a bug stopped all five replicas within 41 s,
and the alerts still listed six figures of six.

A report's delta waits up to 30 s for a known leader. The alert has already left, and an early request could start an election among replicas in flight.

## Numbers

A number is said over a radio, so it must be short, the same on every tablet, and never reused.

| Option | Result |
|---|---|
| From the position, such as 3-27-41 | No state, but two tablets with different first reports can differ. It serves voids, and people without a number |
| A claim in a register for each candidate | Exact. It took 1 to 3 s on `field-demo`, but up to 73 s on `field` seed 2, where the holders had flown to the top floors and had no quorum |
| The first 100 belong to the boot that started the first launch; claims after that | No wait on the first flight. Any restart continues from 101 |

## Searched floor and pictures

| Design | Result |
|---|---|
| Searched cells as deltas of their own, at once on small sites | Dropped untested against the next row, after one `field-demo` was usable only at 85 s |
| The same after the permit | 2 to 6% of the floor was shown as searched at 260 s on `field`, since each scout must read each tile |
| In any delta of the tile, and the rest after the permit | About 90% of the mapped floor at all times |
| No priority for a person's colours | Every picture on `field` was grey at 260 s. Dusty clothes lack the contrast of a marking |
| Whole tiles around a report as urgent on the scout, and as priority tiles of the feed | Good pictures, but with the row above 21.9 MB against 17.6 MB on a tower of 80 drones. Two of three `field` seeds were not usable by 280 s |
| Only the blocks within 1.1 m, as markings | In use |
| A thumbnail in the report | Not built: no message may have a field for an image |

