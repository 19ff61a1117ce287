# Which code parses a mesh

## Problem

About 800 lines rewrote files so that trimesh would read them, and five more kinds of file still got wrong colours or a refusal:

| File | Was | Cause |
|---|---|---|
| PLY with vertex colours and a texture seam, MeshLab's default | `IndexError` | trimesh splits the vertices, but not their colours |
| PLY with several textures | The last texture everywhere | trimesh keeps one image |
| PLY colours of 0 to 255 as `uint16` or `float` | Black or white | The range came from the type |
| OBJ with one `v//vn` face in a textured material | No texture | trimesh takes one format for each material |
| Texture of 16,384² pixels, or a damaged one | Dropped silently | trimesh discards Pillow's errors |

## Options

`experiments/mesh_readers.py` compares a library's geometry with ours, by area and farthest vertex. The files were the valid ones
that the format tests wrote before this change. Many are one polygon in several rotations, so the counts are not rates. Colours were not compared.

| Reader | Agrees | Refuses | Differs | Why not |
|---|---|---|---|---|
| Assimp (`assimp-py` 1.1.0), all formats | 254 | 17 | 9 | Single precision: all 8 georeferenced text files lose digits. This build refuses Draco, and padded STL |
| `pyvista-miniply` 0.5.2, PLY | 67 | 3 | 42 | It returns triangles that cover other areas than concave polygons do, so doorways close. Single precision |
| tinyobjloader 2.0.0rc13, OBJ | 70 | 0 | 1 | Good: only decimal commas differ. See below |
| plyfile | | | | GPL 3, so not tried |

On the samples, Assimp agrees on the OBJ and the GLB, and tinyobjloader on the OBJ. The three DAE files, which are in inches, differ in Assimp;
that is probably only its applying the unit. A first run had tinyobjloader wrong on all 71 files. That came from its `numpy_indices`;
its list of index objects is right.

tinyobjloader would replace about 100 lines, less an adapter. It lost because that version is a release candidate, and because a stored
run's `building_digest` covers the order of the faces, which is trimesh's: another parser would make earlier OBJ runs unscorable.

## Decision

- **PLY is read directly.** The code that rewrote it already located every value, so returning the values takes 176 lines instead of 163,
  with the three fixes. ASCII is parsed to an array of numbers and then follows the binary path.
- **OBJ stays with trimesh.** If formats differ, all corners become `v/vt`, and a face without coordinates gets a marker value.
- **The colour range** is the smallest of 1, 255 and 65,535 that holds the values, in one function for PLY, OBJ and DAE. A 16-bit file
  that is wholly darker than 1% is therefore read as 8-bit.
- **Images** have our own limit of 16,384² pixels, with a refusal. Each is closed once it is reduced. An unreadable one gets a note.

| PLY, one run on a busy machine | CPU before | After |
|---|---|---|
| ASCII, 328,000 faces | 2.5 s | 1.1 s |
| Binary, 1,311,000 faces | 1.9 s | 2.4 s |

On 344 files (those of the tests, the five samples, and 30 PLY conversions of them), the old and new code give identical triangles, colours
and messages, or both refuse. The first version differed on the six conversions of one sample: it left a file of triangles alone, whereas the old code
repairs folded fans in it. Without the repair the binary file took 2.0 s, but stored digests need it.

Of 45 re-saved variants of a PLY, an OBJ and a DAE file, 40 give the same result and none a different one. Refused are the three empty files,
a PLY with terminal colour codes, and one with CR line ends.

**Cost:** a run that an earlier release flew in misread colours has another digest, so it cannot be scored again. Its report, map and exports remain.
