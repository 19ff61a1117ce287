# Rendering sensor frames

## Problem

`pollard` renders 384 frames of 64 x 48 pixels per mission second, and the scorer renders every one
of them again without noise: 460,000 frames for a full mission. The first sensor cast one Embree ray
per pixel and cost 0.89 ms a frame with noise and colour, which is a third of a core in flight and
410 CPU-seconds for the scorer.

## Options

CPU time per frame on one core of an AMD EPYC host that also ran other work.

| Option | Time | Scene |
|---|---|---|
| Embree, `robust=True`, hits only | 0.70 ms | A sphere of 20,480 faces |
| The same with `robust=False` | 0.55 ms | The sphere |
| The same with `robust=True` and rays cut at 6 m | 0.66 ms | The sphere (no ray is cut there) |
| Embree with rays cut at 6 m | 0.66 to 0.69 ms | `pollard`, 59,926 faces |
| Rasterizer in Numba, culling boxes of 8 triangles | 0.20 ms | `pollard` |
| The same, also culling each triangle against the frustum | 0.11 ms | `pollard` |

embreex traces one ray at a time, so every pixel walks the hierarchy from its root. All rays of a
frame share an origin, which makes the three edge tests and the inverse depth linear in the pixel
coordinates. The rasterizer uses that form directly, so it needs no clipping at the camera plane.
Over 2,000 poses (6,144,000 pixels), no depth differed from Embree's by more than 1 mm. Colour
differed in 0.03% of the pixels with a hit; the generator emits coplanar faces, which tie.

## Wrong guess

A rasterizer's cost grows with the triangles in view, so it was expected to lose on dense meshes and
to need ray casting as a second path. It did not lose up to 4.4 million faces
(`python benchmarks/sensor_rendering.py`, which subdivides the `pollard` building):

| Faces | Sensor | Sensor with noise | Ray casting alone |
|---|---|---|---|
| 68,326 | 0.12 ms | 0.15 ms | 0.58 ms |
| 273,304 | 0.24 ms | 0.30 ms | 0.77 ms |
| 1,093,216 | 0.37 ms | 0.43 ms | 0.76 ms |
| 4,372,864 | 0.53 ms | 0.58 ms | 0.66 ms |

A room-sized scan with millions of faces has far more of them within range, and was not measured.

## Decision

The sensor always rasterizes. `RayCaster` remains for rays with different origins (planning and
scoring), and a test holds the two equal. Node processes no longer touch Embree, whose first query
starts one thread per core.
