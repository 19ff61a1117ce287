# Sharing the ways through the slabs

Each drone searched its own way up. On `field`, the top floor's scouts arrived at 108 to 182 s, and its replicas landed at 116 to 156 s.

Unless stated, figures are single runs on the ideal mesh of `benchmarks/exploration.py`, with broadcasts lost at 30%. *Surveyed* is when the frames that
scouts take on their own floors suffice for a usable map. Two runs of near-identical code differ by 1.5 s in a mean, and by 5 s in the last floor.

## Where the time went

Seeds 1 to 3, before this entry and [the sweep](sweep.md):

| Floor | On the ground, s | Climb, s | On its floor, s | Scout-seconds on the floor | Last replica landed, s |
|---|---|---|---|---|---|
| 0 | 54 | 0 | 82 to 94 | 840 to 960 | 58 |
| 5 | 45 | 55 to 64 | 46 to 69 | 630 to 820 | 92 to 126 |
| 11 | 17 | 116 | 32 to 37 | 610 to 830 | 150 and later |

Stops and turns took 4% of a flight. A floor took 11 s to climb. The shortest way through the true openings takes 5.5 to 7 s a floor.

## Decision

Drones that change floors broadcast boxes of free space through the slabs. A follower plans over the boxes by dynamic programming, and marks them as
free in its voxel map. That ends the rule that a drone flies only where its own camera has seen.

| Option, seeds 2 and 3 | Mean arrival on the floor, s | Top two floors at their goals, s | Verdict |
|---|---|---|---|
| The boxes only as hints, flown by the own camera | 98, 105 | 126, 137 | |
| **The boxes as free space** | **93, 98** | **114, 123** | Chosen: the marks alone gain 12 to 14 s at the top |
| Looking along the route instead of turning | 93, 98 | 113, 121 | Kept, since the camera then checks the way |
| A stronger pull to the last target while searching | 91, 95 | 115, 119 | Kept: 2.5 s |
| Fewer boxes, sent half as often | 93, 98 | 113, 126 | Kept, except for the interval: 15% fewer bytes |
| Repeating the boxes of all slabs, twice as often | 92, 98 | 115, 126 | No gain for 40% more bytes |
| A cheaper search without a passage | 95, 97 | 119, 121 | No gain |

With passages alone, seed 1 was surveyed at 157 s instead of 179 s, and its floors' mean at 143 s instead of 162 s. An earlier prototype with five points per box had
explored seeds 1 to 3 at 158, 149 and 166 s, against 168, 169 and 165 s.

Entering the passages into the sector cost field was rejected on paper. Where the horizontal distance dominates, a floor of height is worth only 5 voxels there,
less than the reward for hovering below an opening.

The boxes cost 0.6 to 0.7 MB of air on `field`, and at most 5.6 kB of memory.

## What did not speed up the leaders

The first drone crosses the top slab at 95 to 111 s, and the top floor's scouts have caught up with it by floor 7. On seeds 1 and 4, where it is slowest, none of
these changed the arrival of the top two floors by more than the noise, or they delayed it:

- Boxes that reach only 0.2 m above the slab, so that an opening is known sooner.
- Cruising 0.6 m lower while searching, or looking farther to the sides.
- Preferring known passages more, which halved the bytes and delayed the goals by 2 s, or less, which delayed the arrival on the floor by 5 s.
- Counting horizontal progress 1.5 times.
- Sending each searcher toward its own point, up to 16 m from its goal.
- A quarter more scouts for the top floor.

**The roofline.** A crossing through a known passage takes 7.7 s for a straight 6.5 m, and one in three crossings is still a search, of 11 s. With every opening known,
the top floor's scouts would fly 60 to 77 s instead of 95 to 118 s. But a range of 6 m shows an opening only from 3.4 to 4.5 m, at any height, so somebody has to fly to
within that distance of one on each floor. Searches are what remains.

## Safety

`testbed/exploration/openings.py` has a tower with two openings of 5 m per slab, and 20 drones that launch a second apart. Collisions of 200 drones, on the new seeds 21 to 30:

| Hazard | Without passages | With them |
|---|---|---|
| Drift, of which the drones know nothing | 0 | 3 |
| The same, with the margins of a known error radius | | 1 |
| Rods across the openings | 12 | 6 |
| A collapse into the shaft | 42 | 24 |
| Of those, more than 1 s after it | 28 | 2 |

The drift is 0.05 m per square root of a second and 2 degrees a minute, and no localizer corrects it. In a whole mission of 80 drones on 12 floors, with the drift of `field-hardware`, none collided.
The rods are 15 mm thick, three to an opening. The collapse drops a
slab into the shaft that half of the swarm is using, so some drones are crushed whatever they do.

**The first version made a collapse worse:** 46 of 120 drones were lost on seeds 1 to 6, against 30 without passages, some 9 s after it. The box was refuted, but the warning waited for
the next broadcast, and the space around the box stayed free in each drone's own map.

| Change | Lost of 120 |
|---|---|
| The warning goes at once, is checked for every frame, and clears 1.6 m around the box | 25 |
| A drone whose marks were cleared hovers, instead of keeping its last waypoint | 12 |

So followers are now warned of a collapse that they have not seen, which drones without passages are not.
