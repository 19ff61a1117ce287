# Showing the texture

Vertex colours hold one value per 0.25 or 0.5 m. The scorer, the page, pictures and exports read
finer colour through `Surface.sample_colors` alone, so none of them depends on the appearance model.
Figures are for a `pollard` map of 3,072 tiles without trained appearance, on a busy host.

## 3D

A chart per quad needs no search, but triples the vertices and adds about half again in border
texels (estimated, not built). Charts are therefore connected sets of faces, projected along one
axis. A spiral overlaps itself in that projection, so hidden faces move to a further chart.

The whole map would need hundreds of MB of textures, so only the nearest 600 tiles get one. Frame
times in Chromium's software renderer:

| Shown | Frame | In script |
|---|---|---|
| One floor, textured | 73 to 80 ms | 2 ms |
| All 12 floors | 822 ms | 15 ms |
| All 12 floors, only the outer tiles while the camera moves | 157 ms | 8 ms |

## Pictures

The server casts rays with Embree, so the page, the command and Python give the same picture and
need no GPU. The first browser test passed while the page's content security policy blocked the
image: a broken image is "visible" too. A screenshot showed it, and the test now checks its width.

## `--spacing-m 0.125`

| Method | Time | Memory | File |
|---|---|---|---|
| trimesh's `subdivide_to_size` and PLY writer | 115 s | 7.7 GB | 1.11 GB |
| n x n parts per triangle, written in chunks | 19 s | 1.8 GB | 0.74 GB |

The two changes were measured only together. The textured GLB of that map has 50 MB and takes about
35 s, a quarter of it to find each texel's closest face.
