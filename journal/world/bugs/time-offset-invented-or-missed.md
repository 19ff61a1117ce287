# A time offset was invented from noisy poses, and a small one was missed

**Found by** the seeded flights of [bag faults](../decisions/bag-faults.md).

**Cause.** Interpolation averages noisy poses at an offset of either sign. The guard against that compared mounts by identity, so a fit from the second candidate clock skipped it. Its margin of 10% also rejected true offsets under noisy depth.

**Fix.** Every fit of an offset alone is checked. For a moderate gain, the cost on one set of pairs must rise by 3% from the fitted offset to the declared one, and again to the opposite one, each with its best mount.

**Measured** on 65 seeded recordings, and 65 of a new seed: right / wrong / missed went from 49 / 7 / 9 to 59 / 2 / 4, and from 47 / 6 / 12 to 56 / 2 / 7. No offset was invented; the wrong ones are inexact true offsets.

**Wrong guesses.** That measured version did not require the fit to beat a refitted mount, and failed `test_yaw_drift_gets_a_warning`. The final rule does, so it accepts fewer offsets; it was not measured on these recordings. A version that did not compare the sizes of the two rises invented one offset in eight.

**Left.** An offset that moves the map by under 0.1 m is ignored. At a constant rate of turn, a true one can be missed or inexact. Planar motion still hides an undeclared mount's height, since every height fits the depth equally.

**Tests:** `tests/world/recording/test_time_offsets.py`, `test_small_time_offset_is_inferred_from_noisy_depth`.
