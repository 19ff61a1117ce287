# Noisy poses doubled a time offset

**Found by** an independent test of the inputs. A lag of 0.2 s was applied as 0.41 s, with pose noise of 1 degree and 1 cm and a nearly constant rate of turn.

**Cause.** The rule for [small offsets](time-offset-invented-or-missed.md) accepted a gain of 3% for an offset of any size. Such a gain does not determine the size.

**Fix.** An offset above 0.1 s must again gain 10% over every rival. The rule only rejects more fits. It was not measured on that entry's 130 recordings.

**Left.** The true lag now stays uncorrected. The first case gets the warning that its poses drift, which names `building.time_offset_s`. An older error remains: with a gain of about 40%, noisy poses still give 0.116 or 0.315 s, as they did before the 3% rule. Both lie midway between pose samples, where interpolation averages the noise most. In an empty room, one of 21 seeds still gives 0.418 s.

**Tests:** `test_small_gain_accepts_only_a_small_offset` shows the fix. Open: `test_pose_noise_does_not_double_a_time_offset` (xfail) and `test_inferred_time_offset_is_near_the_true_one` (xfail) in `tests/world/test_inferred_inputs.py`.
