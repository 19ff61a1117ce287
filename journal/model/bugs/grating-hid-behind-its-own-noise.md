# A grating of deep bars hid behind the estimated noise

**Found by** an independent test of [the estimate of the depth noise](noisy-depth-turned-floor-red.md), which caused it. **Fixed for the default sensor, and open from 2% of noise.**

**How it showed.** With `depth_noise = 0.03`, a grating with bars 0.3 m deep was 8% red instead of 91%, and a route across it was unverified, with no warning of a drop. In a component test, the same happened with the default noise if the grating filled the view.

**Cause.** A pit must exceed a limit that grows with the estimated noise. A large grating raises that estimate itself, to 1.6 in the median. And a ray between deep bars sinks by only a few percent of the camera's height.

**Fix.** Pits use the lowest estimate of the flight, since a sensor's noise does not depend on the floor. All other limits keep the current estimate, so a noise that rises in flight gives red floor, never verified floor.
The test's grating went from 44% to over 80% red.

**What remains.** From 2% on, deep bars are within the noise of single images: 0 to 58% were red at 2%, and up to 5% at 3%. None was verified. A scout that starts over the grating has no lower estimate.
Undoing the estimate would turn three quarters of all sound floor red at 2%, and refuse every route, which is worse. Not tried: summing the pits' evidence over frames against the measured noise.

**Test:** `test_large_grating_of_deep_bars_is_a_drop`, whose case of 3% is an expected failure.
