# Bags got another robot's poses, another camera's intrinsics or a fitted mount

**Found by** an independent test of the inputs; the jump was in the project's own records.

| How it showed | Cause | Fix |
|---|---|---|
| The map was 0.5 m too high, or 1.1 m too low | The odometry's frame was sought only among the camera's ancestors | Search static transforms in both directions |
| 57 of 100 frames skipped, and wrong bounds | All tf topics formed one tree | Omit foreign namespaces that reuse a frame name |
| 89 frames skipped with a gimbal | Any moving joint was the tracker | Use the pose topic if tf neither travels nor reaches a world frame |
| A room 4.4 m wide instead of 6.3 m | Any `camera_info` was the last fallback | Require the namespace or the frame, and keep messages by frame |
| Frames after a 5 m jump along a tunnel were mapped | No conflict counted as confirmation | Undo the jump; if the depth agrees then too, skip the frames |

**Options not taken.** A lowest common ancestor misses a body that has two parents. Using only the depth topic's namespace would drop a tracker that publishes its own tf topic. Skipping after every jump would drop cut sequences whose depth confirms it.

**Cost.** The eight earlier generated bags give the same points. A true jump along a featureless tunnel now loses its shorter side, with a warning.

**Left.** A run stores no poses of its recording, so one that an earlier release flew with such wrong poses cannot be scored again. Of 12 lags of 0.03 to 0.08 s with up to 2% depth noise, only 0.03 s at 2% was missed. The invented lag and the fire station's drift in `bag-faults.md` and `recording-checks.md` were not run again.

**Tests:** `tests/world/recording/test_bag_frames.py`, `test_damaged_data.py`.
