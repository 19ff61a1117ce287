# Slides along a corridor go unnoticed, and bent corridors keep their drift

**Found by** the project's own measurements ([small-turns.md](../decisions/small-turns.md), [pose-correction.md](../decisions/pose-correction.md)). Both are
partly fixed. The expected failures are in `tests/localization/test_known_limits.py`.

## Slides

**Fixed part.** The motion check missed slides that bring a wall nearer. It now
[compares in both directions](second-jump-and-jump-in-a-gap.md). Of 360 slides of 2 m in 4 or 10 s, on new seeds, 31 end over 0.6 m
off and not lost, against 62. None of 180 flights without a sudden error became lost.

**What no check of the frames can see.** Noise-free images of three scouts in a plain corridor were rendered from the true pose and
from a displaced one:

| Displacement | Frames of 120 in which over 0.2% of the depths differ by 1 cm |
|---|---|
| 2 m along the corridor | 0; not one pixel differs |
| 0.3 m across it | 120 |
| 0.3 m upwards | 118 |

So an error along all surfaces in range is invisible if it grows at a speed that the drone could fly. For a scout near the
corridor's end, 24 of 40 frames differ. An error between frames that do not overlap is invisible too, until the scout meets the map.

## Drift

**Causes.** Scouts corrected late, since each had to prove drift alone, and merged surface never moves. In a bend there is a second
cause: only a straight wall fixes the yaw. A rate of 1 degree a minute, at 1 m/s, looks like a curvature of 1/3,400 m, which is a
sag of 1 mm over the 5 m in view. After 55 m it has moved the scout sideways by 0.44 m.

The 90th percentile of the error in metres, along / across / vertical, for eight lone scouts:

| Building | Uncorrected | Corrected | Corrected from the first frame |
|---|---|---|---|
| Straight corridor | 0.40 / 0.38 / 0.35 | 0.18 / 0.15 / 0.10 | 0.18 / 0.13 / 0.07 |
| Bend of 40 m | 0.31 / 0.42 / 0.35 | 0.16 / 0.26 / 0.09 | 0.15 / 0.25 / 0.06 |
| S-bend | 0.45 / 0.37 / 0.35 | 0.18 / 0.29 / 0.08 | 0.17 / 0.29 / 0.06 |

**Fixed part.** [The swarm's summed evidence](../../nodes/bugs/radius-hidden-until-drift-was-proven.md) starts the correction earlier. The table has
`pose_error_m.p90` of explored missions with `pose_drift_m = 0.02` and `yaw_drift_deg_min = 1`, on seeds 1 and 2.

| Building | Before | After | Tried: no updates from the shared map, and half the prior of the yaw rate |
|---|---|---|---|
| Straight corridor | 0.27, 0.25; not usable | 0.21, 0.24; usable at 60 and 55 s | 0.23, 0.21; usable |
| Bent hall | 0.20, 0.20; usable | 0.17, 0.16; usable | Not flown |
| Bend of 40 m | 0.28, 0.46; not usable | 0.34, 0.40; not usable | 0.35, 0.40; not usable |
| S-bend | 0.24, 0.37; not usable | 0.23, 0.33; not usable | 0.25, 0.40; not usable |

No hall failed before the change either, in four missions.

**Open.** Bent corridors. The last column tested the guess that scouts adopt the first writer's error, and gained nothing.
Averaging the scouts' independent errors would need merged surface to move, and was not built.
