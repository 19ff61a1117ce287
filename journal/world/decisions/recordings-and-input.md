# Recordings, and input as users write it

## Mapping a recording

A recording has no mesh to fly in, yet must pass through the unchanged swarm. `World` therefore gives
it a building of points with no faces, and a flight plan in which each scout follows the poses of its
own frames. Nothing below `world/` knows the difference.

- **Each frame plays once.** Looping would give one measurement the weight of many.
- **Resampling takes the nearest pixel.** Averaging across a depth edge invents surface.
- **Depth beyond `sensor.range_m` becomes "free up to the range",** as for the simulated sensor.

Tile size and sensor size on `freiburg1_desk` (32 frames, 8 drones, simulated, commit 0ef5c18):

| `tile_m` | Sensor | Usable at | Precision | Recall | F-score at 0.10 m | Bytes into the tablet |
|---|---|---|---|---|---|---|
| 4 | 64 x 48 | 40 s | 0.965 | 0.914 | 0.844 | 6,801 |
| 2 | 64 x 48 | 10 s | 1.000 | 0.954 | 0.941 | 18,947 |
| 1 | 64 x 48 | 10 s | 1.000 | 0.949 | 0.938 | 51,316 |
| 0.5 | 64 x 48 | 25 s | 1.000 | 0.931 | 0.918 | 159,115 |
| 1 | 160 x 120 | 10 s | 1.000 | 0.953 | 0.961 | 56,682 |

Smaller tiles were expected to be more accurate throughout. Below 2 m, recall and F-score fall. The
likely cause, not isolated, is that 26 frames of 64 x 48 pixels leave small cells without a sample.

At commit abea1dc, one simulated run each:

| `tile_m` | Usable at | Precision | Recall | F-score at 0.10 m | Bytes into the tablet |
|---|---|---|---|---|---|
| 4 | never | 0.989 | 0.876 | 0.851 | 4,384 |
| 2 | 5 s | 1.000 | 0.933 | 0.904 | 9,275 |

The shortest scenario file, which sets no tile size, therefore no longer gave a usable map. A
recording's default is now 2 m. A size of 1 m scores 0.924 (on real processes) for twice the bytes,
and needs eight times the tiles, which a recording of a whole building may not have.

## The comparison with Open3D

The first result gave Open3D a recall of 0.005. `ScalableTSDFVolume` of Open3D 0.20.0 extracted no
triangle from a single full-resolution frame, with default options and an identity pose, while
`UniformTSDFVolume` extracted 5,460 from the same image. The benchmark uses the latter.

Its truncation distance was chosen by F-score at 0.10 m:

| Voxel | 2 voxels | 3 voxels | 5 voxels | 8 voxels |
|---|---|---|---|---|
| 6.2 cm | 0.880 | **0.886** | 0.862 | 0.810 |
| 3.1 cm | 0.916 | **0.919** | 0.915 | 0.897 |

Tilemesh's recall was above that of a 3.1 cm TSDF of the same frames (0.945 against 0.936), and after
later changes of the model is just below it (0.931). Its depth error is higher (docs/recordings.md).
Four runs on real processes, across those changes, gave median depth errors of 2.4, 3.1, 1.9 and
2.3 cm, so differences of a few millimetres mean little.

## Detecting wrong settings

A recording with wrong intrinsics or inverted poses loads without error and maps to noise.
`tilemesh inspect` projects up to 12 frames into their successors and compares depths:

| Input | Median relative error | Upper quartile |
|---|---|---|
| `freiburg1_desk`, correct | 0.011 | 0.022 |
| Generic Kinect intrinsics (525, 525, 319.5, 239.5) | 0.011 | 0.021 |
| Intrinsics of half-size images | 0.120 | 0.181 |
| `depth_scale` 1000 or 10000 for 5000 | 0.090, 0.122 | 0.146, 0.214 |
| World-to-camera poses | 0.139 | 0.311 |
| Synthetic room, focal length 15 for 48 | 0.039 | 0.105 |
| Synthetic room, `depth_scale` 20000 for 5000 | 0.009 | 0.023 |

The median, with a threshold of 0.04, missed the wrong focal length in a room of flat walls. The
check now uses the upper quartile and 0.06. It still misses the last row, where the camera moves only
0.1 m between frames.

## Text files

Scenario and index files were tried in 63 forms (byte order marks, line ends, white space, case,
quoting, truncation to nothing). None was misread. The rejections name the line or the key.

- A TOML error gives only a line number, and a no-break space is invisible there. The message now
  quotes the line with escapes, and suggests single quotes if it has a backslash.
- A first reader also detected UTF-16. It was dropped for one `utf-8-sig` call and a clear message.
- Two checks were too strict. A fault after the mission's end made `--set duration_s=...` fail on the
  packaged scenarios, and is now a warning of `inspect`. Generator keys beside `kind = "mesh"` made it
  impossible to replace a packaged building with `--set`, and are now ignored. The converse, `path`
  without `kind`, stays an error, since it would silently map the wrong building.

## Check against the TUM format

The benchmark's format page, as other projects quote it, and copies of its tools agree with the reader
on the depth scale of 5000, 0 as no reading, the quaternion's order, camera-to-world poses, commas and
tabs as separators, and the 20 ms limit. Two things differed:

- Its tools skip a pose that has a NaN or an all-zero quaternion. The reader refused the whole
  recording for one such line, and now skips it; a frame that then has no pose is counted as unmatched.
- Its association uses each colour image once, whereas the reader may give one to two depth images.
  That stays, since it loses no depth.

## Found by using the installed package

- An unknown `merge.rule` ended in a traceback from the scoring process. `inspect` accepted it, and a
  sweep did not check it beforehand. Both extension points are now loaded before any work starts.
- A mesh given as the scenario was answered with "save the file as UTF-8", and `[faults]` with
  "Expected array, got object". Both messages now say what to write.
- A fast simulation printed "coverage 0%" at 60 s for a map that had arrived by 15 s, since scoring
  lagged. The line now gives the time of its scores.
- With fixed prices for writes and views, small buildings were slow on idle radios: the duplex was
  usable at 115 s against a flight bound of 48 s. Only outdoor free cells were missing, so I blamed the
  rule that a ray must cross all six halves of a cell. That was wrong: with prices that scale with the
  site, and the same rule, it is usable at 50 s.
