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

A tester who had not written this found that one number could name two people: each sortie has new, empty holders, so a tablet that had missed 101 gave it again. Each sortie now has its own thousand.

## Searched floor and pictures

The bytes are those of a tower of 80 drones by 140 s, on seeds 1 and 2. It has the 24 figures of `field` on a quarter of the floor. Without the sensor, it sends 8.6 and 9.9 MB, and the
tablet gets 137 and 156 kB of views. These are single runs, and flights differ by more than 5%.

| Searched cells | Shown | Cost |
|---|---|---|
| As deltas of their own, after the permit | 2 to 6% of `field`'s floor at 260 s, since each scout must read each tile | 7% more view bytes, with the reports |
| In any delta of the tile, and in every view | 90% of the mapped floor at all times | 10.4 and 10.7 MB, and **35% more view bytes:** a view of geometry has only about 45 |
| In any delta, but only in views with colour | With the colours | In use: the map comes first, and "not searched" is the safe answer meanwhile |

| Pictures | Result |
|---|---|
| No priority | Each of eight pictures on `field` was grey at 260 s. Dusty clothes lack the contrast of a marking |
| Whole tiles around a report, urgent on the scout and as priority tiles of the feed | Good pictures. With searched cells in every view, 13.1 MB against 9.0 on an earlier commit, and two of three `field` seeds were not usable by 280 s |
| Only the blocks within 1.1 m, as markings | 0.4 MB more than none. The rule for markings also lets only a better view replace the first. In use |
| A thumbnail in the report | Not built: no message may have a field for an image |

Both costly designs were first judged by what they showed, and reached main before their bytes were compared.

## Another look

A request reopened the tiles for a survey, which is content with a view from 6 m. In a building of 20 x 16 m, that reported the person again within 50 s in 7 of 8 requests. A request to verify the floor
takes a scout within 3.5 m, and did in 8 of 8, after 15 s in the mean. It is in use. A scout that gets a task also forgets whom it has reported, or its answer would be suppressed as a repeat.
