# With 2% of depth noise, sound floor is red

**Found by** an independent test of verified floor: 75% of an empty hall was red, and had no route. **Open.**

**Cause.** Pits and relief assume a noise of 1%. At 2%, noise alone gives enough pits for a `DROP`.

**Not tried.** Estimating each frame's noise from the spread of `relief`'s pairs, and writing no verdict above the claim's limit.

**Test:** `test_solid_floor_is_no_drop_with_a_depth_noise_of_2_percent`, an expected failure.
