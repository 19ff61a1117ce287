# A shared graph of free space, for buildings with rooms

## The problem

Scouts landed with half of a duplex unseen. Pictures of the trajectories over the unseen surface showed why: the two flats
share their 4 m sectors, so the first flat finished the sectors of the second. The scout that had found the second flat's
door had no goal left on its upper floor. One of two generated terraces (`flats`) failed in the same way.

Unless stated, figures are from an ideal mesh (`benchmarks/exploration.py`). A **score** is the geometric mean, over 12 to 21
runs of tuning seeds, of the time to explore divided by twice the planned flight plus 20 s. One run varies by 20%, so a score
varies by about 0.04, and scores of different sets of buildings are not comparable.

## Design

| Need | Choice | Rejected |
|---|---|---|
| A unit that holds no room | Cells of 0.8 m, which are the blocks of the voxel map, with one byte of flags | Each scout's own list of frontiers, on estimates: it dies with its scout, and says nothing about what others have seen |
| Ways through doors and up stairs | Three edge flags per cell, from the reachability tree | Flown trails only: they reach no frontier that was merely seen |
| No edge through a wall inside a cell | Only a node with a central vertex stands for its cell, or one in a narrow passage that leads to such a node or a frontier | Linking every node near any frontier: slivers on both sides of the duplex's outer wall joined, and two scouts pressed against it for 30 s |
| Which side of a wall to look from | The finder marks the last cell on its line of sight, and a scout checks the line in its own voxels | The nearest reached cell: scouts spent 40 s indoors on the frontier of the sky |
| Covered or not | Columns with nothing above that connect to the entrance or the box's side are outdoors | A ceiling above the cell: every rotated outer wall looked like one |
| Division of the work | A claim is a goal and an arrival time. It discounts the frontiers that its scout reaches first | A flood from each claim, at 4 MFLOP per plan |
| Sharing | Pages of 256 cells, by digest, with an adaptive range coder | Deltas, which need state per peer |
| Garages | The sector policy and its sweep. No cell map exists there | Cells everywhere: `field-demo` took 45 to 57 s instead of 39 to 45 s, and `field` would need 0.9 MB for them |

## Each change's gain

The first version was worse than the sectors: 9 of 13 runs did not finish. These steps used one map for all, 3 s late, on the
duplex, `flats`, `home`, `ruin` and the collapsed house.

| Step | Score |
|---|---|
| Viewpoints within two cells of a frontier, and claims by arrival time | 1.08 |
| Only marked openings as such viewpoints, and a ceiling test by cells | 1.65 |
| Value by the frontier's area and the unseen share around it; 2.5 times the value for the previous goal | 0.87 |
| The outdoors by a flood of the sky | 0.88 |
| The line of sight checked in the scout's own voxels | 0.72 |
| The map 1 s, 3 s and 7 s late | 0.65, 0.77, 0.78 |

With the office, the fire station and `field-demo` added:

| Step | Score |
|---|---|
| Before | 0.73 |
| The sector policy flies each scout to its first goal | 0.67 |
| Real gossip every 2.5 s | 0.73 |

With the duplex for 8 drones, and without the office and `field-demo`:

| Step | Score, or effect |
|---|---|
| A door searcher ignores far rooms; a climb costs 11 instead of 5 when steering; a lead of 3 s for the lower id | The duplex with 8 drones: 157, 143 and 177 s became 89, 99 and 86 s. 0.75 |
| Outer walls count around corners; a whole turn at each height on stairs; the weights of a regression | 0.70 |
| Transit along the edges; holes in the roof count as outdoors | 0.69 |
| Probes and grazed walls, for [narrow ways](../bugs/narrow-way-had-no-frontier.md) | 8% slower (0.81 against 0.75 on 15 runs), for completeness |
| Scouts stay indoors while a room is open | No gain. `flats` and the fire station lose up to 20%, so ruins with open sides are exempt |
| High walls of a ruin count 0.6 instead of 0.25 | The fire station: 58 to 75 s became 55 to 69 s |

The climb's cost was a real local minimum. With 5 per cell against 3 for a level step, no node of the camera's cone is nearer
to a goal straight above than the drone is, so it hovered.

Three regressions over 340 runs with random weights found little: the time hardly depends on any one of 20 weights within a
factor of two. Every large gain came from reading one scout's trace.

## Wrong guesses

- That `has_rooms` finds every building with rooms. A sealed corridor beside one room has too few walls. A scout whose sector
  policy ends with over 15% of the box unseen now starts a cell map.
- That a probe's find could be marked as a surface, to give it a low value. It put false ceilings into the sky, and scouts
  climbed outer walls as if they were indoors.
- That a goal which proves useless from nearby needs no mark. It attracted the same scout again from afar, for 100 s.

## Relays at corners

With opaque walls, all scouts flew on for 24 to 38 s without contact, returned together, and none landed, since four relays
near the entrance looked like a dense mesh. Now three of four turn back within 2 s, and the first relays from the node that
sees both its uplink and most of its trail.

| `corridor`, seed 101 | Explored, s |
|---|---|
| The cell map alone | 163, and no rest by 260 s |
| An early return | 139 |
| Landing where the link returned, whatever the density | 172: the relays were 2 m behind the corner |
| Landing in sight of both sides | 118 |
| In sight of the nearest relay, not of the best uplink | 103 |

Replicas still land by the box's geometry, so in a maze they stay in its first lane.

## Result

The whole missions are in [the manual](../../../docs/exploration.md#figures). An earlier version failed there on one duplex of three
(82% at 160 s): near pockets outranked the second flat, and scouts left to verify floor during a short lull. Scouts now leave
pockets while a room is open (a score of 0.77 instead of 0.87), and verify only after 30 s without a major frontier.

Generated buildings, on seeds 101 to 103, in seconds until explored. A percentage is the worst floor of a run that had not
finished at 1.5 times the limit. The weights were tuned on seeds 1 to 6, but `home` 103 and `office` 103 are also in the tests.

| Building | Sectors only | With cells | Planned flight |
|---|---|---|---|
| `flats` | 55%, 65%, 58% | 53, 74, 46 | 21 |
| `home` | 108, 111, 58 | 91, 79, 61 | 51 |
| `office` | 177, 116, 111 | **348**, 124, 115 | 58 |
| `ruin` | 21, 17, 39 | 19, 28, 32 | 19 |
| `tunnels` | 34, 23, 23 | 36, 23, 24 | 21 |
| `warehouse` | 56, 45, 42 | 35, 51, 37 | 31 |
| Collisions | 0 of 280 | 1 of 280 | |

The slow office had two rooms left at the far end of its basement's corridor. Probably their doors, seen along the wall, rank
as pockets, and no scout crosses a building for one: without that limit, the swarm in `corridor` did not come to rest.

The sample parking garage is too large for cells. On one seed it was explored at 234 s before passages and sweeps were added. After
that, one run took 301 s, and another had 87% on two middle floors at 300 s. [Two policies alternated](../bugs/two-policies-alternated.md).

## Cost, and what remains

A cell map costs 3 bytes per cell on a flying drone and 1 on a relay, up to 110,000 cells. Navigation takes 3 to 6 MFLOP per
frame instead of 1.5 to 1.9. By the benchmark's estimate, gossip takes 1.1 kB/s of air per flying drone instead of 0.2. In a
whole mission in the duplex, all control traffic was 0.5 of 2.0 MB. About 20 B/s per scout is new information, so
most of a page is sent again for a few new flags. Deltas, and leaving out the high open air, are untried.

The planned flight knows every door. What stands between it and the result:

- A second outer door is found by following the wall, at 1 m/s, by one scout. In the duplex it is entered at 25 to 70 s.
- Narrow stairs take 10 to 20 s, since a level camera sees them a step at a time.
- Scouts that launch together take the same first frontier, since their claims arrive 3 to 7 s late.
- A box of over 110,000 cells has only sectors. A window of cells that moves with the drone would lift that.
