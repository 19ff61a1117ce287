# What limits the climb

`field` was explored at 142 s on the tuning seeds of [the sweep](sweep.md), and at 162 s on nine new ones. Unless stated, figures are from the ideal mesh, on the six seeds
3201 to 3204, 3207 and 3209, and count only the frames that a scout takes on its own floor.

## The benchmark was right; its seeds were easy

| Explored before this entry, s | 3201 | 3202 | 3203 | 3204 | 3207 | 3209 | Mean |
|---|---|---|---|---|---|---|---|
| Whole mission | 170 | 162 | 142 | 168 | 165 | 169 | 163 |
| Ideal mesh | 175 | 145 | 142 | 161 | 165 | 167 | 159 |

The seed draws the building. Over 25 seeds, the scouts of the top three floors reach their areas at 103 to 143 s, depending on the seed; repeats of one seed differ by 2 to 12 s (standard deviation). Seeds 3101 to 3104 average 115 s,
and 3201 to 3209 130 s. The slow ones that we plotted have few openings near the entrance, or a hanging slab above the first one. **Six seeds resolve no change under 5 s.**

## Where a floor's 10.2 s went

From one slab to the next, the straight line is 7.0 m, and the other 3.2 s were searches, detours and stops.

| Opening above | Share | Time, s | Beyond the straight line, s |
|---|---|---|---|
| Plain | 70% | 8.8 | 2.3 |
| Above a hanging slab | 27% | 13.2 | 5.4 |

A hanging slab is entered from its low side. Followers flew straight to the box, and so beneath the slab, which a level camera does not show. Each one found that out for itself.

| What if, seeds 3201 and 3204 | Upper scouts at their areas, s | Mean landing, s |
|---|---|---|
| As before | 138, 141 | 87, 92 |
| Every broadcast reaches every drone | 140, 144 | 88, 98 |
| Every true opening is known at the launch | 111, 109 | 67, 70 |

So the radio's reach does not matter, and knowing the building would be worth 30 s. The first drones cannot know it.

## Options

A factorial study flew 239 climbs of 95 drones on 25 seeds, with 32 settings drawn at random. An effect is on the arrival of the top three floors' scouts, with a standard error of 0.8 s.

| Change | Effect, s | Verdict |
|---|---|---|
| A floor without a known passage costs 4 times its height, instead of 2.8 | -4.2 | Kept; it was 3.5 |
| Small boxes cost 2.4 m more | -1.7 | Kept |
| Straight lines at any slope, instead of the tree's nodes | -1.6 | Kept. It also saves 0.2 s of detours per floor |
| Boxes from a side of 4 voxels instead of 6 | -1.6 | Kept, for 0.14 MB |
| Sharing a box unless a known one holds 60% of it, instead of 25% | -1.1 | 45% is kept |
| New boxes broadcast after 0.9 s instead of 1.7 s | -1.1 | Kept |
| Hints: heading for a missing slab before the space above it is seen | -1.0 | Kept. Hints also use rays without a reading |
| Climbing first | -0.8 | Kept |
| A plan for every frame | -0.9 | No: twice the computing |
| A penalty for nodes without a line of sight to the passage | +0.4 | No |
| Random preferences among the passages, or distrust of those that have led nowhere | +0.1, -0.5 | No |
| A third of the drones prefer searching to following | +4.6 | No |
| [A search along the heading with the most unseen slab](../../../experiments/opening_search.py), instead of the cost field | +9.1 | No |

**Wrong guess: that the swarm herds too much.** The pictures show 200 drones on one track, so we expected a wider search to find faster ways. Every variant of it lost. A drone that searches
alone flies away from the opening that another is about to find.

These were added one after the other. The sixth column is the mean time from slab to slab, which has less noise.

| Step | First drone on top, s | Upper scouts, s | Mean landing, s | 90% landed, s | A floor, s | Above a hanging slab, s |
|---|---|---|---|---|---|---|
| Before | 111 | 133 | 88 | 132 | 10.2 | 13.2 |
| The kept rows above | 108 | 131 | 87 | 131 | 9.7 | 14.6 |
| [A search around the slab in the own map](../../../experiments/passage_detour.py), dropped | 107 | 129 | 86 | 130 | 9.6 | 13.8 |
| **Gates** instead | 102 | 128 | 84 | 124 | 9.3 | 13.0 |
| A gate also where the space below the box is unseen | 104 | 129 | 85 | 125 | 9.4 | 13.0 |

A gate is the point from which its finder's map leads into a box. The own map could not replace it: the search escaped through the unseen part of the slab, straight above the drone.

Two rules came from failures, and their effect on the time was not measured. A box that ends 0.6 m above a small opening is not shared, since followers hovered in it for up to 28 s. A hint that
would need a gate is ignored, since one led a drone into the edge of a hanging slab.

## Balance between the floors

The top floor ends 25 s after the lowest, so we tried to move scouts up. Means of 53 flights on 12 slow seeds, with other settings drawn at random:

| Explored, s | Floor 0 | Floor 4 | Floor 8 | Floor 10 | Floor 11 |
|---|---|---|---|---|---|
| **As it is** | 125 | 131 | 136 | 142 | 148 |
| More scouts for the upper floors | 141 | 141 | 140 | 144 | 150 |
| [Scouts swap goals, so that those ahead fly higher](../../../experiments/goal_swaps.patch) | 123 | 138 | 142 | 149 | 150 |
| Both | 137 | 143 | 146 | 146 | 149 |

Neither helps. A further scout for the top floor launches later than all that it has. Swaps gained 2.4 s on the last floor in six paired flights, and cost 1.3 s on the mean floor and
thousands of broadcasts. The other effects of this study were lost to an error in its script.

## Result

| Explored on the ideal mesh, s | Before | After |
|---|---|---|
| `field`, the six seeds, with the first form of gates | 175, 145, 142, 161, 165, 167 | 155, 151, 139, 172, 159, 158 |
| `field`, new seeds 3211 and 3212 | 140, 155 | 140, 138 |
| `field-hardware`, seeds 3202 and 3203, with swaps | 234, 239 | 201, 199 |
| `field-demo`, seeds 1 to 6 | 41, 43, 36, 36, 43, 37 | 39, 44, 36, 36, 62, 35 |

The mean gain on `field` is 5 s, which is about the resolution of eight seeds, and 140 s is reached only in easy buildings. Broadcasts cost 0.2 to 0.5 MB more.
On `field`, 3 of 1,920 drones collided, against 2 of 1,920; on `field-hardware`, 3 of 480 against 2. In the tower of [passages](passages.md#safety), the collapse took 26 of 200 drones, one of them over 1 s after it.

## The roofline

The top floor ends 40 to 50 s after its first drone arrives: 15 to 20 s until half of its scouts are there, and 25 s to spread and sweep. It needs more of its surface seen than the others,
since much of its detail is inside the stairwells. That first drone needs 102 s. With every opening known it needs about 80 s, and the camera's slope alone allows about 50 s. What remains is the search itself, with a
sensor that shows an opening from 4 m. The earlier bound of 103 to 121 s assumed known openings, and counted those that are too small or hold debris.
