# Loading a building that we did not make

## Problem

A new user writes `kind = "mesh"` and a path. The file may declare no unit and no up axis, and it
never declares a ground, floors, an interior or an entrance.

## Decisions

- **Unit: the height of the rooms, not the size of the mesh.** A mesh of 15,000 x 4,000 units is a
  plausible building in both centimetres and millimetres. Room heights span less than a factor of
  10, so the median vertical gap picks at most one metric unit.
- **Up axis: projected area.** Floors and ceilings outweigh the walls that face y by 1.23 (fire
  station), 1.57 (house), 2.2 (tunnel), 3.0 (duplex) and 4.0 (garage). A threshold of 1.25 alone
  refused the fire station, and the house when turned by 33 degrees; accepting a smaller ratio when
  the mesh is also flatter along that axis fixed both. The rule that a model's lowest point is at 0
  was rejected: the tunnel starts at y = 0 and z = -27.
- **Ground.** No sample has terrain, so the space under the fire station's rubble and between the
  duplex's foundations would count as covered and open. The bounds therefore end just below the
  lowest 5% of the standing surfaces. For a shell without a ground slab, that would be its upper
  floor, so the cut is limited to 2 m.
- **Interior: covered, or enclosed on four sides.** The second half adds rooms that have lost their
  roof, and the garage's top deck.
- **Entrance: the shortest route out from the centre.** The nearest outdoor point in a straight
  line would be in the corner between two arms of the tunnel, on the wrong side of its skin. The
  first version put the tablet in a roofless room of both collapsed buildings; a penalty for points
  above the mesh moved it outside.
- **One colour per triangle.** Textures are averaged, since the sensor renders face colours. Large
  textured triangles therefore look flat.

## Check on other files

The five samples and `demo`'s building were exported to STL, which declares nothing.

| Export | Result on the six buildings |
|---|---|
| Metres, z up, turned by 90 degrees | All right |
| Centimetres, y up | All right |
| Millimetres, z up, turned by 33 degrees | All right |
| Inches | Five refused. The garage, with 5.5 m storeys, was read as centimetres |
| Feet | Two refused. Four were read as metres |

Floor levels were identical across the metric exports, except for the fire station's lower floor,
which is a rubble heap (1.84 to 2.06 m). Rooms of 10 ft and halls of 10 m cannot be told apart.
Refusing both would refuse every warehouse in metres, so the note states the resulting room height
instead. The imperial rows were measured before the up-axis rule was relaxed, which was the cause
of the fire station's two refusals.

A warning about unreachable space at 25% fired on the fire station, where the inside of the rubble
is 28% of the enclosed space. The threshold is now 40%, which still catches one of two equal flats.

## Maps

All five samples were usable at the first attempt, with 240 drones. Pictures beside the truth showed
what the scores did not: with the first scene model, surfaces were axis-aligned patches with gaps on
slopes and on the tunnel's vault, and almost none had colour when the run stopped.

| Mesh | Usable, first model | Precision, worst floor | Usable, with the range coder and MLP | Precision, worst floor |
|---|---|---|---|---|
| Garage | 160 s | 0.970 | 125 s | 0.996 |
| Fire station | 50 s | 0.957 | 50 s | 0.992 |
| House | 35 s | 0.968 | 35 s | 0.996 |
| Tunnel | 45 s | 0.939 | 45 s | 0.985 |
| Duplex | 60 s | 0.977 | 60 s | 0.996 |

Other packages changed between the two sets of runs as well, and so did the entrances of the two
collapsed buildings.
