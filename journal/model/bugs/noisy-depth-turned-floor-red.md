# With 2% of depth noise, most sound floor was red

**Found by** an independent test of the map's answers. **Fixed.**

**How it showed.** In an empty hall with `depth_noise = 0.02`, 75% of the floor was red, none was verified, and a route across it was refused.

**Cause.** Every limit of the verification was a constant for a noise of 1%. At 2%, noise alone gave pits, and the verdict `DROP` overrules the mapped surface.

**Fix.** `NoiseEstimator` takes the median second difference of each frame's inverse depth, and the lower quartile of the last 32 frames, since edges and gratings only add to it.
Each limit that is a share of the depth grows with the estimate. The evidence for solid floor falls accordingly, so the claim of verified floor is unchanged.

An estimate under 1.2% counts as 1%. In the first 30 s of `field-demo` (seed 1), the highest of 900 was 1.11%, so default flights are unchanged.

| Noise | Sound deck: red | Verified | Grating: red | Gaps, kerbs, bars and rails verified, in 24 scenes |
|---|---|---|---|---|
| 1% | 0% | 96% | 100% | 0 |
| 1.3% | 0% | 90% | 100% | 0 |
| 2% | 0% | 53% | 100% | 0 |
| 3% | 0% | 0% | 95% | 0 |
| 5% | 0% | 0% | 82% | 0 |
| 10% | 0% | 0% | 6% | 0 |

On real processes, the hall now has no red floor, 64% is verified, and it has its route.

**Cost.** A sensor of 3% or more verifies nothing. Scouts still plan their verification flights for 1%.

**Tests:** `test_solid_floor_is_no_drop_with_a_depth_noise_of_2_percent`, and the three with `noisy_sensor` in their names.
