# Meshes of real sites

## Problem

The first importer ([mesh-loading](mesh-loading.md)) was built on five clean models without terrain.
Other kinds of input gave "No warnings" and a map that scored as usable, since the score is relative
to the flight plan:

| Input | Result |
|---|---|
| One storey of 1.3 m | The roof was the floor, and the bounds began above the room |
| A basement under terrain | The entrance was at z = -1.7, beneath the terrain; no route started |
| A climbing tunnel of one skin | The entrance was beneath its floor, and scouts swept the rock |
| An office without a ceiling | The entrance was in the middle |
| A DAE wall with an undefined material | 96 of 108 faces |
| A DAE in UTM coordinates | 88 of 96 faces |

## Readers

| Option | Finding |
|---|---|
| Assimp (`assimp-py` 1.2.0) for everything | Reads the broken material and mixed PLY. But its vertices are single precision, which resolves 0.5 m in UTM, and its wheel refuses Draco |
| `pyminiply` | Single precision |
| `meshio` 5.3.5 (source read, not run) | Reads `uchar` as signed, does not interleave face properties, and refuses other elements |
| `plyfile` | GPL |
| **trimesh, DracoPy and pycollada, with corrections** | Chosen |

- Binary PLY rows of mixed length are split into triangles before trimesh sees them. With 1.6 million
  faces, loading took 31 s with one quadrilateral and 33 s without, the latter under a profiler.
- COLLADA no longer passes through trimesh. pycollada skips whatever fails, so each node's loaded
  children are compared with its XML, which catches the whole kind. Material bindings are hidden from
  it, since a broken one costs the instance.
- earcut replaced our ear clipper. It also accepted one fan that the collapsed house declares as
  triangles, and lost a face of it, so only COLLADA's polygons are triangulated again.
- trimesh's source showed three more silent losses in glTF: it skips a camera's node, ignores sparse
  accessors, and fills a mesh with zeros if Draco fails.

## Inference

**Floors.** Random points 1 to 1.5 m above a surface cannot find a 0.7 m void. Vertical lines now
sample every gap with its headroom. The inside of a thick slab then looks like a low storey, so a low
gap makes a floor only if a drone can reach it. A floor claims the surfaces under its own ceiling, not
those within a fixed 2 m.

**Unit.** Lines spread evenly miss a house on wide terrain. Gaps between back faces were discounted for
thin terrain, but then an inverted mesh and one of mixed winding were refused with "rooms 0.3 high".
Lines through random level faces need no winding, and read all three.

**Stray faces.** Connected parts are found on a coarse grid, and the area that a part needs grows with
its distance. Gaps along single axes would be filled by scattered noise. A spike counts as its base. A
house with 200 scattered triangles, or in UTM with a vertex at zero, gets the clean house's bounds.

**Earth.** Space beneath terrain and a hall without a slab are both covered and floorless. Each rule
below has a case that needs it:

| Rule | Without it |
|---|---|
| The surface above leads to an interior floor | Any roof is terrain |
| Or it surrounds the building | A sealed house on terrain was entered at z = -1.8, beside the terrain |
| It is not walled, nor on four supports | A wing without a slab, or on columns, is not swept |
| It has 20 m² | A 5 m² ledge put the collapsed house's entrance at z = 3.7 |

**Entrance.** Measuring its height from any walkable open surface put it on the fire station's rubble
(z = 3.0) and on the collapsed house's roof (3.6). Terrain must therefore form the mesh's outline or be
raised along it, and lie no higher than the top floor. Accepting any floor level outside a wall found
the door of a basement house without terrain, but put the entrance 0.2 m and 2.3 m above two tunnels'
floors; it now needs a real floor beside it. In a large office without a ceiling, the shortest way out
was over a wall, so flying above the doors costs more.

**Still ambiguous.** A low storey without a slab looks like strip foundations. It is cut, with a
warning that gives the key; the duplex gets that warning.

## Results

One simulation each, with 12 drones. Routes are for a person 1 m high, from the entrance.

| Site | Entrance | Routes |
|---|---|---|
| Basement under terrain | z = 1.23 | 4.9 m and 24.6 m to the two floors |
| Storey of 1.3 m | At the door | 3.9 m |
| Tunnel, 30 m at 20% | At a mouth | 4 of 4 |
| Round tunnel, 60 m at 15% | At a mouth | 3 of 3 |
| Office of 36 x 20 m without a ceiling | At the door | 31 m |

Loading takes about as long as before (duplex 1.7 to 1.9 s; 1.6 million faces 30 to 32 s), except for
the garage, whose many decks multiply the gaps (4.7 to 8.3 s).

## Low generated floors

Below 2.5 m, cars, paint, the entrance and the landings shrink with the floor, and debris keeps 55% of
the headroom clear. `demo` was usable at 55 s with floors of 1.5, 1.8, 2.0 and 2.4 m.
