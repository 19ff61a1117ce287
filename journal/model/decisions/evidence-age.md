# Evidence has an age, and a changed building is unlearned at once

## Problem

On exploring swarms the map gave three wrong answers. `benchmarks/map_changes.py` measured them on
`field-demo` with floor 1 collapsing at 90 s, seeds 31 to 38, 200 s each:

- A mapped hole turned back into walkable floor in five of eight runs, by up to 92 pixels of 0.25 m.
- 0 to 83% of the fallen surface was gone within 30 s of a scout's third frame through it.
- 0.8 to 1.9% of the solid deck was shown as a hole.

And in an empty hall with the dirty sensor, free recall fell from 0.91 to 0.79 in 400 s.

## Ordering

| Option | Verdict |
|---|---|
| One time per delta | Not built. A buffer mixes minutes of evidence, so either a stale slab passes as fresh, or fresh rubble is dropped as stale |
| A time per site, in the delta and the state | Not built: about a byte per site on deltas of 50 B, and 9 kB on a state of 15 |
| Times in views, so that scouts decide | Not built. Views are most of the traffic, and a scout's base can be old |
| **A few runs of one time in the delta; five times per cell in the state** | 11 B a delta, and 3,840 B a state |

Runs of surface get their oldest time and runs of open evidence their newest, so rounding can only
keep a hole. A state becomes version 2 with its first timed delta. Old logs have none, so they replay
to the same digests.

The first guess was that a tombstone for each retraction would do. It does not: an exploring scout
often sees the hole before anyone has written the slab, so there is nothing to retract. The second
guess was that a free cell refutes older surface in it. It does not either: a deck lies 0.15 m above
the bottom of its cells, and rays that end at the sensor's range free a band of them without a sample.
So only a *gap* refutes: a square of four free cells, or a free cell amid known ones.

What the gap rule costs where nothing changes, as detail recall after the first sweep with no radio:

| Rule | Fire station | `field-demo` |
|---|---|---|
| No ordering | 0.987 | 0.994 |
| Tombstones only | 0.986 | 0.994 |
| Any gap | 0.981 | 0.992 |
| Only if eight sites are stale (lets small parts of a slab through) | 0.986 | 0.994 |
| **A single free cell only against surface 30 s older** | 0.983 | 0.994 |

## Unlearning

Replaying the frames of two runs with no radio, and reads within seconds, separated the votes from
the delays. Gone within 30 s:

| Change | Seed 31 | Seed 33 |
|---|---|---|
| Ordering alone | 78.8% | 75.5% |
| A clear miss cancels earlier hits; next to 14 contradicted patches, one frame decides | 96.2% | 93.2% |
| There, level surface is also not spared for being seen edge-on | | 94.7% |

The remains were speckled: with 5% dropout, one patch in seven loses a vote in three frames, and what
is left of a slab looks like thin posts. The earlier trial in unlearning.md lowered the threshold for
a whole tile, and lost true thin surface. Counting contradicted patches in 27 cells does not fire on
unchanged scenes: with and without it, two sweeps gave the same deltas and scores.

With the radio, most of the rest came from scouts that had no view of the tile. They took it for
mapped, read it up to 60 s later, and no longer had the frames.

| Option | Verdict |
|---|---|
| Retract from the buffered free cells | Not built. A camera just above a deck frees wide areas of it |
| Read every tile with an opening at once | Not built. A third of all tiles have one, and scouts in transit would read them all |
| **Name the opening in the conflict query** | About 13 B a tile, and a read only if the map covers it. The worst seed went from 82 to 91%, with 20 overdue pixels instead of 82 |

Then the radio mattered more than the votes. Eight runs of `field-demo` each, over all fallen points:

| State | Gone within 30 s |
|---|---|
| As released, seeds 31 to 38 | 61% |
| The changes above, seeds 39 to 46 | 94% |
| With a new write schedule, and bulk appearance unpaced, seeds 71 to 78 | 58% |
| Openings queried every 8 s whatever the load, and bulk paced and paused after a loss of surface | 98% |

In the third row, acknowledgements took up to 23 s and views up to 54 s behind appearance, and the
query's interval had grown beyond the 16 s for which frames are held. The last two changes were not
measured apart. In three of those eight runs no scout saw the collapse at all.

## False holes

The first suspect was the filter that keeps small holes open. But of 39 false pixels, 37 were in no
scout's buffer, and most lay along outer walls. The floor plan called any column without a surface a
hole, and then widened it. True holes of 0.5 m leave three or four pixels open in 93% of the cases.

| Rule | False pixels at the end of three runs |
|---|---|
| Before | 234, 101, 122 |
| Single pixels, and strips along walls, are unknown | 0, 16, 32 |
| Also gaps in corners; and a gap beside a true hole is judged by itself | 0, 0, 0 |

## Free space

The hall's ceiling lay exactly on a tile border. The upper tile mapped it, and the noise fell into the
lower one, whose filter cannot see across the border. Those samples averaged to a second ceiling 8 to
12 cm too low, which took the top layer of free cells. Buffered patches are now compared with the next
tile's. Free recall at 400 s is 0.966. Copying samples into both tiles was not built, since every deck
of a generated building is near a border.

A narrow face on a border could be withheld in both tiles. Dropping the border rule along a patch's
own axis cost 14% more deltas; dropping it for patches with three neighbours costs 2%.

## Memory and operations

The store's test allowed 420,000 bytes until 32 depth frames were added to a cache of 380 kB. A cache
of 170 kB caused 64% more reads. Packing the tiles that are out of sight, to about a sixth, keeps the
reads as they were within the old limit, for one packing per frame.

Cachegrind counted 1,210 scalar instructions per patch in `classify_patches`, against 150 operations
charged. Other kernels take 1.3 to 3.6 instructions an operation, so the charge is now 400.

## Holes of exactly 0.5 m

With every opening 0.5 m wide and the dirty sensor, noise put single patches back into holes that had
been open. Six buildings, 180 s, no radio:

| A patch in a gap of mapped floor needs | Holes open | Deltas |
|---|---|---|
| One near hit in its core | 105 of 108 | 850 |
| Two | 105 | 930 |
| **Two if it adjoins the gap's wall** | 107 | 855 |
