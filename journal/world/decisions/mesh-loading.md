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

## Check against the formats

The first tests read only files that trimesh had written, which it reads well. Small files written
byte by byte (`tests/world/mesh_import/test_formats.py`), chosen by reading the parsers of trimesh 5.3.0 and
pycollada 0.9.3, found these:

| Input | Before | Now |
|---|---|---|
| GLB factor or vertex colour of 0.5, which is linear | Read as sRGB 128, and ignored beside a texture | Multiplied in linear light: 188 |
| A concave wall around a doorway, 13 m², in OBJ, PLY or DAE | A fan of 19 or 21 m² that closes the doorway | 13 m² |
| OBJ index -1 in a file of several objects | The file's last vertex: wrong geometry, no error | The last vertex before the face |
| OBJ with tabs, indentation, CR line ends or comments after values | Vertices skipped, or refused | Read |
| DAE polygon with a hole, damaged geometry, or geometry in another file | Dropped, no error | Refused |
| GLB with `EXT_mesh_gpu_instancing` | Extension ignored, no error | Refused |
| GLB with Draco or meshopt compression | Not detected | Refused by the extension's name |
| ASCII PLY without its last faces | Read, no error | Refused |
| Binary PLY with both triangles and quadrilaterals | "PLY is unexpected length!" | Refused, with the remedy |
| Windows-1252 names in PLY, STL or MTL; a byte order mark in MTL | Refused, or all materials lost | Read |
| Vertex colours beside a material or UV coordinates, in OBJ or PLY | Ignored | Read |
| `map_Kd` with options; a percent-encoded DAE texture name | Texture not found | Found |

These were right: glTF and COLLADA transforms and instances, strips and fans, both byte orders of
PLY, a binary STL that starts with "solid", upper-case suffixes, CRLF and point clouds.

**Concave polygons.** Both libraries triangulate before any caller sees a polygon, so the exact fix
is a parser of our own for three formats. Instead, the fans are recovered from consecutive triangles,
and those that are planar and fold over are clipped into ears. All of 4,000 random polygons (star-shaped
or rectilinear, half of them rotated and rounded to 4 or 6 decimals) then had their true area within
0.2%. The first version also treated pairs of triangles as fans, and changed six pairs that the garage
declares as triangles; a fan now needs three. Concave quadrilaterals are therefore not corrected.

**Effect on the samples.** The three DAE files are bit-identical. The duplex's mean colour rose from
(181, 174, 162) to (217, 215, 207). Five polygons of the tunnel were concave, by 0.04 m² of 494 m² in
all, which changes its flight plan: `flight_bound_s` went from 26.1 to 25.7 s, and it is still usable
at 35 s.

**Not fixed.** trimesh rounds glTF factors to 8 bits before the conversion to sRGB, which coarsens the
darkest colours. OBJ vertex colours from 0 to 255 saturate. A DAE material without its texture is
white. A binary STL with trailing bytes is refused as damaged.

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
