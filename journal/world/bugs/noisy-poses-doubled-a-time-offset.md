# Noisy poses doubled a time offset

**Found by** an independent test of the inputs. A lag of 0.2 s was applied as 0.41 s, with pose noise of 1 degree and 1 cm and a nearly constant rate of turn.

**Cause.** The rule for [small offsets](time-offset-invented-or-missed.md) accepted a gain of 3% for an offset of any size. Such a gain does not determine the size.

**Fix.** An offset above 0.1 s must again gain 10% over every rival. The rule only rejects more fits. It was not measured on that entry's 130 recordings.

**Left by that fix.** The true lag stayed uncorrected. The first case gets the warning that its poses drift, which names `building.time_offset_s`. An older error remains: with a gain of about 40%, noisy poses still give 0.116 or 0.315 s, as they did before the 3% rule. Both lie midway between pose samples, where interpolation averages the noise most. In an empty room, one of 21 seeds still gives 0.418 s.

**Tests:** `test_small_gain_accepts_only_a_small_offset` shows the fix.

## Smoothing

The fit is repeated on poses from a weighted quadratic fit over 0.26, 0.58 or 1.13 s to each side, if that explains the depth 5% better. It removes the same noise at every offset. The map still uses the recorded poses.

**Measured** on 60 seeded flights with 10 to 100 poses a second and noise of up to 0.02 m and rad: right (within 0.04 s) / wrong / missed went from 48 / 10 / 2 to 59 / 0 / 1. On 40 new ones it is 39 / 1 / 0; the wrong one is off by 0.048 s. The miss and that error are planar flights at a constant rate of turn.

**Cost.** The fit of such flights takes three times as long, about 11 s on a loaded host. The sample recording took 5.7 s before and 6.3 s after.

**Tests:** `test_pose_noise_does_not_double_a_time_offset` and `test_inferred_time_offset_is_near_the_true_one` in `tests/world/recording/test_time_offsets.py`.
