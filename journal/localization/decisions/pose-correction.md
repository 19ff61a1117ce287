# Correcting drifting poses

**Decision.** Each drone runs an extended Kalman filter over its odometry's error and up to 87 scalar
plane landmarks, of which walls and slabs are unbounded. Fetched views measure landmarks, not frames.
The drift level is estimated in flight.

[bends-and-slopes.md](bends-and-slopes.md) revises the landmarks, the drift test and the detection of lost scouts.

## The problem

"Drift" below is `pose_drift_m = 0.02` and `yaw_drift_deg_min = 1`. Uncorrected, `demo` was never
usable: precision 0.756, a 90th-percentile pose error (p90) of 0.52 m, and 4,454 deltas and 6.9 MB in
place of 1,061 and 2.1 MB, because scouts overwrote each other. An earlier probe registered frames
point-to-plane against fetched views, and reached 0.50 m on `pollard`.

What is observable decided the design:

- The yaw error is one constant rate, so a few wall azimuths determine it.
- The rest is a random walk, which grows only while no known plane across that axis is in view.
- Buildings repeat their planes. A scout that has seen one column of a row knows the plane of all the
  others, on every floor.
- A view arrives seconds after the frames that it could correct, is quantized to 9 cm, and carries its
  first writer's error. In a joint filter the delay does not matter: the view measures a landmark, and
  the covariance moves the pose.

## The filter

p90 in metres, for about 19 scouts on cached frames with no shared map, 180 to 240 s. All but
`pollard` have the `field` sensor errors. "Explored" replays the flights of a `field-demo` run.

| | `pollard` | `demo` | Explored | Garage | Fire station | Duplex | Tunnel |
|---|---|---|---|---|---|---|---|
| Uncorrected | 0.89 | 0.49 | 0.47 | 0.69 | 0.56 | 0.48 | 0.45 |
| **All landmarks** | 0.25 | 0.16 | 0.22 | 0.26 | 0.22 | 0.23 | 0.25 |
| Walls only local | 0.29 | 0.16 | 0.19 | 0.37 | 0.22 | 0.32 | 0.29 |
| No local planes | 0.26 | 0.17 | 0.24 | 0.27 | 0.33 | 0.23 | 0.31 |
| Roughness 8 mm, not 15 | 0.25 | 0.17 | 0.20 | 0.26 | 0.22 | 0.24 | 0.23 |

- Unbounded walls cut the median on `pollard` from 0.14 to 0.10 m, but lengthen the tail on `demo`
  (p99 0.36 against 0.22 m), probably where a stairwell wall lies 0.3 m from a column's plane.
- **Failed:** a narrower gate far from a wall's anchor. At 3, 1.8 and 1 sigma, `demo` had 0.155, 0.166
  and 0.166 m, and the explored flights 0.23, 0.20 and 0.20 m. A refused true match costs as much as
  an accepted false one.
- The shared map adds little. With it, missions had 0.11 to 0.17 m on `demo` and 0.18 m on `pollard`.
  Gossiping the landmarks could average all scouts' errors, and was not built, since it costs air time
  and the targets were met.

In the first five `field-demo` runs, seed 4 lapsed for 10 s on `open_hole_share`, and seed 2 was never
usable because its faults destroyed two members of every shard. Both were usable throughout when flown
again after the fix under [Lost scouts](#lost-scouts) and changes to replication.

## Telling drift from none

With exact poses the filter's own error is 0.07 to 0.12 m at p90, against 0.05 m of jitter, so it must
not be applied blindly. Each cell is the share of frames corrected, and p90:

| Evidence | `pollard`, 0.01 drift | Fire station, drift | House, drift | House, exact |
|---|---|---|---|---|
| Offsets of walls and slabs while in view | 74%, 0.19 | 65%, 0.35 | 67%, 0.31 | 30%, 0.11 |
| Surface points seen again (anchors) | 51%, 0.19 | 83%, 0.23 | 87%, 0.21 | 7%, 0.06 |
| **Anchors, and slab height up to odds of 100** | 73%, 0.17 | 83%, 0.24 | 88%, 0.21 | 12%, 0.09 |

- The first looked perfect on generated buildings, and failed both ways on collapsed ones, whose walls
  are not straight. It also took yaw error for a fourfold random walk.
- Anchors assume nothing, but a scout in transit needed up to 90 s and was then 0.6 m off.
- A slab's height must be taken along its measured normal. From its centroid, 0.5 degrees of attitude
  noise passed for drift in 14% of `demo`'s exact frames, against 2%.
- **Wrong guess:** a significant yaw rate proves drift. In the house, with exact poses, the filter
  claimed 3.7 degrees at 9 sigma. Anchors can now veto it.

## Lost scouts

Nine missions displaced one scout, by 0.6 to 10 m or by up to 40 degrees.

| Detector | Corrected or stopped |
|---|---|
| Recent points against each fetched view | 3 of 9, one at once and two after 36 and 60 s |
| Also earlier points against each frame | 7 of 9 |
| Also: no point newer than a contradicted one may agree | 8 of 9 |

Views alone fail because the scout's own misplaced surface soon agrees with it. The miss of the last row
was a vertical jump on a ramp. On 192 random jumps of 0.7 to 2.5 m with no shared map:

| Response to an impossible step | Within 0.35 m after 45 s | Wrong, and neither lost nor uncertain |
|---|---|---|
| None | 12 to 40% by building | 32 to 63% |
| Become lost, and search | 10 to 46% | 15 to 41% |
| **Undo it, and widen the covariance** | 78 to 95% | 0 to 15% |

With that the ramp case is fixed. A turn of 12 degrees was caught in three of four later runs, and
remains the weak spot: exact odometry is checked only every fourth frame, so earlier points are sparse.

**Bug.** With exact poses, up to 3.8% of `demo`'s frames were flagged as lost. The cached frames had
shown no false alarm, because they have no views. A point counted as hidden behind any surface of its
direction in the tile, even if its own wall belonged to the next tile. Ignoring points at a tile's edge,
and those over 1.2 m behind a surface, left none in nine benchmark runs on six buildings.

## Uncertainty

A scout reports 1.9 times its RMS error for each tile that it writes. At 1.6 the radius covered 77 to
91% of the frames, since wrong matches are not in the covariance; at 1.9, 87 to 95%. A tile shows the
maximum over its writers, which covers more.

The first version warned of drift on a map from exact poses, because a scout is uncertain until it has
ruled drift out. Small values are now held back until drift is shown, and withdrawn if it is not.

## An 8 x 8 sensor

At 45 degrees and 4 m, `demo` failed in two independent ways.

- The first sweep saw 56% of the visible surface, so the run was invalid. A narrow, level camera sees
  a floor only in a thin ring. Scaling the advance per turn by the cube of the field of view's share of
  90 degrees gave 92%; no other exponent was tried. Wider cameras keep their plans.
- 3.5% of the free cells were false at 180 s and 1.7% at 600 s, and 94% of those held a slab: rays
  crossed them without any hit. With fewer than 12 rows, a ray must now pass a quarter of a cell above
  and below the centre.

With both, three seeds were usable from 570 to 575 s. `final_recall` was 0.93 before and after, under
its limit of 0.97; the cause was not investigated.

## Missions with drift

`tilemesh simulate SCENARIO --set sensor.pose_drift_m=0.02 --set sensor.yaw_drift_deg_min=1`:

| Scenario | Runs | `pose_error_m.p90`, m | Usable from, s |
|---|---|---|---|
| `demo` | 5 | 0.12 to 0.15; uncorrected 0.52 | 55 to 80; uncorrected never |
| `field-demo` | 8 | 0.15 to 0.17 | 75 to 105; one run never, with one slab hole closed |
| `pollard`, first 190 to 270 s | 6 | 0.17 to 0.20 | 155 to 170 |
| `field`, first 250 s | 1 | 0.24 | Not measured |
| Explored halls, bent or with walls at odd angles | 2 | 0.23, 0.28 | Never, 40 |
| Explored corridors of 60 m with bends | 2 | 0.27, 0.49 | Never |

- The uncertainty shown covers the writer's true error in 96% or more of the deltas of these runs
  (`benchmarks.pose_uncertainty`).
- On one `pollard` map, a person's routes reach 99% of the targets that they reach without drift
  (`benchmarks.viewer_accuracy`).
- With exact poses, correction costs `demo` no time and under 0.001 of F-score (five seeds). The error is
  the sensor's own 0.05 m in the 21 buildings of `tests/localization/buildings.py`.
- `python -m benchmarks.localization` measures the error without a radio.
