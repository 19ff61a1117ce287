# With a coarse sensor, thin stairs made exact scouts lost for the rest of their flight

**Found** while testing [the return before the end](scout-ended-out-of-contact.md): in 3 of 24 missions with 24 x 18 pixels, a scout was
back in contact but withheld 31,000 to 48,000 samples. One had been lost since 9 s.

**Cause.** From 4 m, a flight of stairs that is seen edge-on falls between two rays. From 0.4 m it fills half of the image. Each of
those points then counted as a conflict with the same few rays, and in a stairwell some motion explains them by chance.

**Fix.** Conflicts at one pixel count once.

| Exploring flights in ten floors | Flights | False alarms, before | After | Injected errors noticed, before | After |
|---|---|---|---|---|---|
| 64 x 48 | 90 | 0 | 0 | 522 of 540 | 522 |
| 24 x 18 | 90 | 2 | 0 | 506 of 528 | 503 |
| 16 x 12 | 24 | 4 | 0 | 129 of 138 | 126 |
| 8 x 8, not adopted | 24 | 12 | 4 | 76 of 96 | 53 |

The errors are turns of 20 and 90 degrees, steps of 0.5 to 0.8 m and a jump of 2 m in a gap.

**Failed for 8 x 8.** It would notice only 3 of 16 turns of 20 degrees instead of 12. A lower threshold brought all 12 false alarms
back, and counting agreements once too left 1 false alarm and 2 such turns. So a sensor under 12 pixels counts as before, and
[its bug stays open](small-sensor-gets-lost.md).

**One of the three first cases remains.** That was noticed only when they were rerun later. Its stairs fall on a line of 14 pixels, against a
threshold of 8. Counting blocks of 2 x 2 pixels once leaves 10, and at 24 x 18 notices 36 instead of 49 of 88 turns of 8 degrees, so it was not kept.
Not tried: keeping the frames from before an alarm, and ending it once a full rotation has agreed with them.

**Tests.** `test_thin_stairs_that_distant_rays_missed_are_no_wrong_motion`, of which two seeds failed before, and the expected failure after it.
