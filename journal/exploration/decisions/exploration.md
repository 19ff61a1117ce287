# Exploring an unknown building

Planned flights need the true building and never adapt. A drone that steers itself has 2 MiB and
100 MFLOP/s beside its mapping, a level camera, and a radio that cannot carry maps.

Unless stated, figures are single runs of `benchmarks/exploration.py`: the real sensor and airframe,
gossip 3 s late, no radio. Runs of one configuration differ by about 5 s, so smaller gains mean
nothing.

## Decisions

| Need | Choice | Rejected on estimates |
|---|---|---|
| Doors of 0.8 m | 0.2 m voxels, flown between 2 x 2 x 2 free ones. Each drone offsets its lattice at random | 0.25 m, where noise leaves a door one voxel wide |
| Memory | A toroidal window of 64-bit blocks, 279 kB | A map of the whole flight, which grows |
| Search | A bit-parallel flood fill in each block: voxel-exact connectivity in 0.3 ms. The planner's Dijkstra, now shared, refines only narrow passages | Dijkstra on all voxels, ten times dearer. A separate coarse grid, whose disagreements with the fine one cause livelocks |
| Unknown space | Search only seen-free space, and be optimistic only over sectors | Optimism in voxels, which tunnels through sparsely sampled ceilings |
| Coverage | Next best view by ray casting, which knows what a level camera can see | Frontier cells, which need a rule for those overhead |
| Sharing | Pull by one-byte page versions. Relays keep nothing per peer | Broadcasts, which cost a frame per channel |

The sector field uses fast marching, not the voxel search: its costs lie on faces, and climbing and
advancing must combine as a norm.

## Speed on `field`, seeds 1 and 2

The planned flight needs 128 and 130 s.

| Change | Explored, s |
|---|---|
| First version | 180, 188 |
| Openings seen from farther away, a dearer climb, and 24 instead of 21 scouts for the top floor, together | 160, 164 |
| 32 scouts for the top floor (reverted) | 167, 163 |

The final policy needs 159, 179 and 173 s on the new seeds 3 to 5.

On seeds 4 and 5, twice the gossip with a third of the delay gave 161 and 176 s, and 28 scouts for the
top floor 167 s and over 180 s. Neither was kept.

Most floors finish at 120 to 135 s. The top floor is first reached at about 120 s, so the climb binds.
The camera sees at most 37 degrees up, which limits a climb to about 0.5 m/s, and drones reach 0.35 to
0.4 m/s. Each of these was tried alone, on the mean arrival of the 28 farthest scouts:

| Option | Arrival, s |
|---|---|
| Reference | 132, 120 |
| Climb first, and fly toward the goal only on the last floors | 142, 128 (against 132, 124) |
| Height costs 2.2 instead of 1.5 (kept) | 128, 121 |
| Look ahead instead of turning all the time | 127, 124 |
| Plan every second instead of every two, at twice the CPU time | 130, 124 |
| Half the expected detour to an unknown opening | 137, 127 |
| No assumption that shafts continue | 133, 123 |

Climbing first was a wrong guess. It looked as if scouts wasted their horizontal distance early and
then circled below their goals, but a sloping climb covers that distance for free. Cruising lower or
higher, and more persistence toward the last target, changed nothing. After the safety margins below and
the other later changes, the arrival is 136 and 126 s.

## Collisions

The first version lost 7 of 240 drones in the fire station, and 9 with `collapse = 0`. Every traced
collision was a vertical move into a voxel that was marked free and held surface.

| Change | Lost with `collapse = 0` |
|---|---|
| No diagonal steps, clearing only from near, 3 x 3 pixels around a voxel, and a margin at the image's top and bottom | 4 |
| 5 x 5 pixels for near voxels | 3 |
| 5 x 5 pixels for steep rays too | 2 |

The remaining cause was a stair's soffit seen exactly edge-on: no reading ever lies on it, and one
frame's attitude noise frees the voxels that it crosses. Requiring known voxels above and below a
drone near an obstacle did not help, because no obstacle had been seen. It was reverted.

## Small rooms

The duplex with 40 drones took 97 to 136 s, or never finished. Scouts pressed against the outer
walls of unseen rooms after passing their doors.

- Taking views whenever transit stalls did not help (150 s), and slowed a tower from 134 to 194 s.
- A threshold for views that follows the scout's recent utility did not help by itself.
- Treating unseen space without a frontier as abandoned, with denser view candidates in unseen
  octants, gave 78 and 79 s.

Rays leak into heaps through the unknown layer on their surface, so scouts circled them. Halving the
utility of views for each 4 m that finish nothing let 23 of 24 scouts land on two floors, instead of 10.

## Stairs only

With `collapse = 0` the time rose from 316 to 379 s when openings were first detected in one plane of
voxels. Noise made four false openings in one slab, and each drew dozens of drones. Requiring three
planes, and gossiping rare openings across the whole floor, gave 294 s.

At the end, scouts crowded to the same last sectors. Yielding a goal to a lower id raised a tower's
recall at 300 s from 0.950 to 0.983, and cut the duplex to 74 and 63 s. It changed neither `field`'s
time nor the recall of 30 narrow floors, 0.951 at 420 s.

## Whole missions

These are `tilemesh simulate` runs, the first two without the shared channel.

| Case | Result |
|---|---|
| 8 floors of 32 x 32 m with 3 replicas | Scouts became relays; usable at 150 s |
| The same with 10 replicas, and floors 3 and 4 destroyed at 60 s | The gap was bridged after 27 s. Floors 5 to 7 stayed unmapped, since their shards had lost two or three members |
| 4 floors, 9 of 30 drones destroyed | Usable at 80 s, recall 0.989 |
| 4 floors, 6 of 15 scouts without a radio for 90 s | Usable at 135 s. They stopped working after 30 s, because full caches counted as low memory; counting only unsaved evidence, with a shorter first search, gave 115 s |
| A 12 x 12 m region marked at 20 s, with 7 scouts on 3 floors | 90% mapped at 50 s, and not by 200 s without the mark |

`field-demo` was first usable at 4d5278a, after 135 s. At 7fe4806, seeds 7 to 11 were usable after 70,
55, 90, 55 and 45 s, and explored after 36 to 42 s.

## The rules of each activity

| Activity | Rule |
|---|---|
| First goal | Every node computes the same stations and areas. Earlier drones go farther. In a tall building, a scout maps nothing before its own floor |
| Transit | Follow a cost field over 4 m sectors. It is optimistic about unknown space, and avoids known walls and slabs |
| Survey | Fly to the view that shows the most unknown space per metre. Space that another scout has seen counts nothing, and space nearer to its claim little |
| Next goal | Claim the reachable sector with the most work per distance. Claims expire, so others take over a lost scout's area |
| Outdoors | Open air that connects to the outside of the box is entered and left only through doors and windows, and comes last. A few scouts circle the building for other ways in. A ruin with an open side has no outdoors |
| Thin obstacles | A return counts unless the pixels around it show it to be an outlier. After it has seen a bar or a cable, a drone flies only where its camera points |
| Rest | Land when no goal is worth its flight, or the battery is nearly empty. New work makes a drone take off again |
