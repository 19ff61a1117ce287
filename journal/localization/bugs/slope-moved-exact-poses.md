# A slight slope moved exact poses with a coarse sensor

**Found by** the project's own measurements: up to 0.43 m on a slope of 1%, with 32 x 24 pixels and a depth noise of 0.02.

**Cause.** A small correction starts at a probability of drift of 65%, barely above the prior of 55%, and then grows without a
limit. A coarse sensor cannot tell such a slope from a level floor, so the rise counts as drift.

**Fix.** A sensor whose noise over the root of its pixel count exceeds 0.00025 needs 98%, unless
[the swarm as a whole](../../nodes/bugs/radius-hidden-until-drift-was-proven.md) has shown drift. If the swarm has ruled drift out, any sensor
needs at least 95%. On new seeds in three sloping buildings, 0 of 96 flights exceed 0.15 m, against 4 by up to 0.45 m.

**Options,** replayed on logged flights of lone scouts with the coarse sensor:

| Rule | Exact flights of 24 over 0.15 m on the slope | p90 under drift in a generated building |
|---|---|---|
| Before | 4 | 0.18 m |
| Early corrections limited to 0.07 m | 1 | 0.19 m; with the full sensor 0.18 against 0.15 m |
| 95% | 1 | 0.19 m |
| **98%** | 0 | 0.23 m |
| 99.5% | 0 | 0.30 m |

**Cost.** The last column, until the tablet's verdict arrives.

**What stays.** The full sensor keeps its early corrections while the swarm is undecided. One of 112 exact flights then reached 0.22 m.

**Test.** `test_exact_poses_stay_exact_on_a_slope_with_a_coarse_sensor` in `tests/localization/test_known_limits.py`.
