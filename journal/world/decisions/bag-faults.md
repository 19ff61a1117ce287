# Bags as they come from the field

## Problem

Eight generated bags of a 20 s flight through a room, each with one fault that users of other mapping
tools report, failed at 71a136c. Four were refused, one lost 7 frames silently, and three gave a wrong
map. That map could be called usable, since the reference is made from the same frames.

| Fault | At 71a136c | Now: map vertices within 0.15 m of the true room |
|---|---|---|
| None | 100% | 100% |
| Last part is `.bag.active` | 93 of 100 frames, no warning | 100%, all frames, a warning |
| MCAP cut at 90% | Refused | 100%, 90 frames, a warning |
| Empty `storage_identifier` | Refused | 100% |
| Odometry without tf, camera 15 degrees down | 40% | 100% |
| `/tf` without `/tf_static` | Refused | 100% |
| Timestamps 0.15 s late | 74% | 100% |
| Two clocks, 111.7 s apart | Refused | 100% |
| Distortion, k1 = -0.28 | 79% | 99.6% |

One `simulate` each, at seed 1. The middle column is from the report of the faults and was not measured
again. Every bag in this entry is generated; the only real recording is the TUM desk.

## Files are scanned, not indexed

| Option | Outcome |
|---|---|
| Keep `rosbags`' readers, and rewrite a damaged file first | Not built: it needs a scanner anyway, and a copy of the file in every process that builds the world |
| Add only a footer to a cut MCAP file | Not built: `rosbags` refuses unindexed messages that are out of order, and ROS 1 needs a whole index |
| **Scan every file, and use `rosbags` only to deserialize** | One path for intact and damaged files. It costs one more pass, and messages come in file order, not in order of log time |

- Only standard message types are read, so the bag's definitions are not needed, and neither is
  `metadata.yaml`. It serves only to name missing parts.
- `rosbags` opens SQLite as immutable, which ignores the write-ahead log that a crash leaves.
  `PRAGMA writable_schema` opens a database that is shorter than its header says.
- 60 files in six storage forms, cut or overwritten with 4 kB of noise at a random offset, gave frames
  or a clear error. Noise within uncompressed pixels is not noticed without a checksum (7 files). Noise
  in a compressed chunk loses the chunk, and in SQLite the rest of the file.

## Mount and time offset

Seven parameters are fitted to the point-to-plane distances of 48 pairs of frames, from a grid of
starts. Finding them worked at once. The work was in deciding when to believe the fit.

| Rule for accepting a fit | Lags of 0.06 to 0.15 s found, at 1% depth noise | Harm |
|---|---|---|
| The mean error falls by 30% | 1 of 8; the others left errors of 5 to 12 degrees with no warning | Moved the desk's camera by 4 cm, so stored runs would no longer match |
| It falls by 4%, and the map moves by 0.1 m | 8 of 8 | Invented a lag in 3 of 3 recordings with noisy poses, and in one with drift |
| Errors are summed in 3 x 3 patches first; falls by 25% | 7 of 8 | 1 of 3, and the drift |
| Falls by half, or by 10% against a refitted mount and against the opposite offset | 8 of 8 | 1 of 3 |
| **The same, with the mount also refitted at the opposite offset** | 10 of 11 new seeds; the miss was 0.06 s | 0 of 3. On new seeds 1 of 15 at a constant rate of turn, 0 of 15 at a varying one |

- **Wrong guess:** that a gain in agreement means an offset. Interpolating halfway between two noisy
  poses averages their noise, at an offset of either sign. And at a constant rate of turn an offset only
  turns the camera on its mount, which absorbs yaw drift.
- Sensor noise is most of the plain mean, which hid true lags. It cancels within a patch.
- With an unknown mount (any yaw, pitch from -20 to 45 degrees) and offsets up to 200 s, 15 of 15 new
  seeds gave poses within 0.71 degrees, and 13 mm horizontally. Motion in a plane does not show the
  camera's height (errors up to 0.15 m), which shifts the whole map.
- The recorder's log times give the first estimate for two clocks. They were not simply used as
  timestamps, since they include each topic's latency.

## Transforms

The rules for lost tracking applied to every tf transform, so a `map` to `odom` correction that paused
or returned to the identity cost 90% of the frames. They now apply only to the transform that travels
farthest. A correction may follow gradual drift, where interpolation is right, or cancel a jump of the
odometry, where holding the last sample is. Both are computed, and the smoother trajectory is used.

## Lens and infinite depth

Images are resampled to a pinhole camera with the same intrinsics, which drops the corners of a wide
lens. Nearest-pixel depth gave 97.8% above, since it widened the bounds by 2 cm and the map then had a
face on the grid's lower boundary. Interpolating the inverse depth, except across edges, gave 99.6%.

REP 117's +inf means nothing within the camera's range, which no message states. Taking
`sensor.range_m` would clear walls beyond a shorter range, so the farthest reading is used.

## Contradicting frames

The share of conflicting surface between views of one place was only a warning. Above its limit of 0.06
it now fails condition 1. The late timestamps give 0.16 with `time_offset_s = 0`, the desk 0.03, and the
corrected bags 0.

## glTF

The shader in the specification of `KHR_texture_transform` turns the other way than its text and its
example (KhronosGroup/glTF issue 1563). The test uses the example.
