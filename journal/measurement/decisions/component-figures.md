# Figures of single components

These tables were measured once, when their component was built, and were part of the manual. The model, the
mesh and the write schedule have changed since, so they are a reference for their commands, not today's figures.

## Flight plans

Recorded at `c67fb98`.

Seed 1, with planning time on one AMD EPYC core. [Scoring](../../../docs/scoring.md) defines the last two columns.
The sweep's end is that of the sweeping scouts; `inspect` also counts each hotspot scout's first lap,
which in `pollard-1000` ends at 396 s.

| Scenario | Planning | Last sweep ends | `flight_bound_s` | `reference_coverage` |
|---|---|---|---|---|
| `demo` | 0.3 s | 63 s | 51 | 0.991 |
| `pollard` | 10 s | 175 s | 143 | 0.995 |
| `pollard`, `collapse = 0.8` | 8 s | 174 s | 140 | 0.998 |
| `pollard`, 30 floors of 16 x 16 m, one stairwell | 1.4 s | 142 s | 137 | 0.997 |
| `pollard`, 2 floors of 160 x 150 m | 9 s | 217 s | 175 | 0.998 |
| `pollard-1000` | 57 s | 292 s | 246 | 0.997 |

## Third-party meshes

Recorded at `2658ab4`.

Five third-party meshes, which are not in this repository, with only `kind` and `path` set and so
with 240 drones. One run each of `tilemesh simulate SCENARIO --stop-when-usable`, seed 1:

| Mesh | Source | Quirks | Floors | `flight_bound_s` | `time_to_usable_s` |
|---|---|---|---|---|---|
| `parking_garage.dae` | [gazebo_models](https://github.com/osrf/gazebo_models) | Inches, open sides, textures elsewhere | 8 | 113 | 125 |
| `collapsed_fire_station.dae` | gazebo_models | Inches, a rubble heap with no underside | 2 | 39 | 50 |
| `collapsed_house.dae` | gazebo_models | Inches, a torn roof | 1 | 22 | 25 |
| `Tunnel_Intersection.obj` | [subt](https://github.com/osrf/subt) | Undeclared centimetres, a single skin, no texture | 1 | 26 | 35 |
| `duplex.glb` | [buildingSMART](https://github.com/buildingSMART/Sample-Test-Files), converted from IFC | Y up, foundations, two separate flats | 2 | 48 | 55 |

Loading the duplex took 2 s, and 32 s and 1.4 GB with its triangles split into 1,621,248 (one run on one core of a
busy AMD EPYC host).

## Geometry

Recorded at `54e0cea`.

`python benchmarks/model_quality.py SCENARIO` flies the first sweep with no radio. Sizes are mean
bytes per tile. Scores are for GEOMETRY views at 0.15 m on the worst floor. The weights were trained
on none of these buildings; the filter's thresholds were checked against most of them.

| Scenario | GEOMETRY | FULL | Deltas x bytes | Precision | Recall | Detail precision | Free recall |
|---|---|---|---|---|---|---|---|
| `demo --seed 2` | 62 | 127 | 4.9 x 49 | 0.999 | 0.999 | 0.998 | 0.989 |
| The same, attitude noise 0.5°, dropout 0.05, outliers 0.005 | 75 | 155 | 5.4 x 53 | 0.999 | 0.999 | 0.998 | 0.981 |
| `demo --seed 7`, depth noise 0.03, pose noise 0.05 m | 152 | 295 | 7.9 x 68 | 0.992 | 0.999 | 0.987 | 0.947 |
| `demo --seed 9`, 16 x 12 pixels | 175 | 285 | 6.5 x 70 | 0.998 | 0.972 | 0.997 | 0.990 |
| Parking garage mesh | 35 | 57 | 4.6 x 25 | 0.999 | 0.996 | 0.998 | 0.956 |
| Collapsed fire station mesh | 40 | 80 | 4.1 x 34 | 0.996 | 0.990 | 0.995 | 0.889 |
| Collapsed house mesh | 69 | 142 | 7.2 x 43 | 0.998 | 0.993 | 0.997 | 0.952 |
| Tunnel mesh | 63 | 93 | 4.5 x 39 | 0.993 | 1.000 | 0.991 | 0.836 |
| Duplex mesh | 62 | 123 | 5.7 x 43 | 0.999 | 0.994 | 0.998 | 0.873 |
| Desk recording, tiles of 1 m | 54 | 102 | 2.4 x 54 | 1.000 | 0.926 | | |

Meshes are flown with 24 drones. `python benchmarks/map_changes.py DIR` compares a run's holes and
fallen surface with the true building.

## Central training

Recorded at `44d0171`.

`python benchmarks/central_training.py SCENARIO` fits the same model once on all frames. FULL views:

| Scenario | F-score at 0.10 m, central | Federated | Colour PSNR, central | Federated |
|---|---|---|---|---|
| `demo --seed 2` | 0.996 | 0.993 | 23.9 dB | 23.7 dB |
| Duplex | 0.991 | 0.990 | 23.7 dB | 23.2 dB |
| Fire station | 0.984 | 0.982 | 24.5 dB | 24.6 dB |

## The model's cost

Recorded at `fafa4cf`.

Mean cost per call on `demo`, with host time on one core of a fully loaded AMD EPYC. No call that a
drone makes needed more than 170 kB; nodes reserve 250 kB.

| Call | Million operations charged | Host time |
|---|---|---|
| `add_frame` | 2.2 | 1.1 ms |
| `fit_delta` | 0.51 | 0.45 ms |
| `merge_delta` | 0.49 | 0.36 ms |
| `encode_view`, `decode_view`: a whole view | 0.47 | 0.31 ms |
| The same: the difference that one delta makes | 0.31 | 0.23 ms |
| `build_view` | 0.10 | 0.08 ms |

`python benchmarks/apply_cost.py DIR` replays a run's longest log through a replica's tile store. For
26,383 deltas from the hotspot of `pollard-dropout`, with cache misses and storage included:

| Step | Million operations charged | Host time |
|---|---|---|
| A follower applies a delta | 0.64 | 0.49 ms |
| The leader applies a delta | 0.57 | 0.49 ms |
| The leader serves a base | 0.42 | 0.35 ms |

In merging, views and coding, a charged operation is 1.3 to 3.6 scalar x86-64 instructions. The BLAKE2
digests that name states and views are not charged; that of a state takes 0.2 million instructions.

## A recording, against Open3D

Recorded at `7350b87`.

The scenario of [recordings.md](../../../docs/recordings.md) on every 19th frame of the benchmark's `freiburg1_desk` sequence (Sturm et al.,
IROS 2012): 32 frames, 6 of them held out. Tilemesh's map is what the tablet received from 8 drone
processes at 30% loss, in 20 kB. Open3D 0.20 fuses the same 26 frames of 64 x 48 pixels on one
machine.

| Map | Precision | Recall | F-score at 0.10 m | Colour PSNR | Pixels hit | Median depth error |
|---|---|---|---|---|---|---|
| Tilemesh, `tile_m = 1` | 1.000 | 0.931 | 0.924 | 13.3 dB | 96.1% | 2.3 cm |
| Open3D, 12.5 cm voxels | 0.942 | 0.821 | 0.775 | 13.6 dB | 95.7% | 3.2 cm |
| Open3D, 6.2 cm voxels | 0.999 | 0.894 | 0.886 | 13.9 dB | 95.9% | 2.1 cm |
| Open3D, 3.1 cm voxels | 1.000 | 0.936 | 0.919 | 13.8 dB | 95.7% | 1.5 cm |
| The same, from 640 x 480 frames | 1.000 | 0.949 | 0.927 | 14.1 dB | 96.1% | 1.4 cm |

The last two columns cast the ray of each held-out pixel at the map. Tilemesh covers the scene about
as well as the finest fusion, and is less exact in depth and colour. No method resolves the texture
of this scene, hence the low PSNR. The default `tile_m = 2` gives the same recall and an F-score of
0.904 in half the bytes. With the 4 m tiles of buildings, this map does not become usable.

## Hot tiles

Recorded at `7dff062`.

`python -m benchmarks.fault_missions hot-tiles testbed/missions/small.toml --ages 16 --set swarm.drones=55 --set duration_s=100`
simulates 50 scouts around one landing that no node knows of, with 30% loss and 15% duplication.

| `send_redundant` | `max_base_age` | Acknowledged | Refused | Duplicates at a leader | Applied twice | Longest wait, rebases included |
|---|---|---|---|---|---|---|
| false | 16 | 840 | 0% | 134 | 0 | 3.1 s |
| true | 16 | 2,982 | 1.4% | 470 | 0 | 22 s |
