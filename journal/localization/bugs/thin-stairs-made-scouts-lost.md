# With a coarse sensor, thin stairs made exact scouts lost for the rest of their flight

**Found** while testing [the return before the end](../../replication/bugs/scout-ended-out-of-contact.md): in 3 of 24 missions with 24 x 18 pixels, a scout was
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
[its bug stays open](../../nodes/bugs/small-sensor-gets-lost.md).

**One of the three first cases remains.** That was noticed only when they were rerun later. Its stairs fall on a line of 14 pixels, against a
threshold of 8. Counting blocks of 2 x 2 pixels once leaves 10, and at 24 x 18 notices 36 instead of 49 of 88 turns of 8 degrees, so it was not kept.

**Three more attempts, none kept.** Each bought fewer false alarms with wrong poses that would write. They ran on the localizer alone,
without a shared map, in stairwells, a duplex, corridors, halls and rooms with shelves of 30 mm. Of about 1,400 exact flights, 106 raised an alarm, most
among the shelves. Many came from a surface that one frame saw from nearby, and that was under half a pixel wide in the other.

| Attempt | False alarms | Injected errors |
|---|---|---|
| Ignore conflicts on such narrow surface | 5 of 216 flights, against 23 | 1,068 of 1,351 noticed, against 1,171 |
| That, with a threshold of 4 conflicts; of 2 | 23; 39 | 1,141; 1,183 |
| Keep the frames from before an alarm on narrow surface, and end it once ten later frames fit them better than with any of nine errors | Of 32 flights that ended lost, 6 recovered, the remaining first case among them | 7 of 4,118 scouts with a lasting error and an alarm resumed, two of them 0.5 m and 12 degrees off |
| That, by a margin of 20% | 2 of 32 recovered | By their counts, two of those seven would still resume |
| Do not count the first position as a step, which makes the second step abrupt | 32 flights ended lost, against 50 | Of 297 steps of 0.5 m in the first 2 s, 92 noticed, against 112 |

A scout that moves on shares few points with the frames before its alarm: 62 in the first case. And if an error is noticed late, those
frames already have it. Not tried: flying a lost scout back into mapped space, where the search can verify its pose.

**Faster floor changes (2108e90f) made it more frequent.** In the test's building, with seeds 5 to 16 and 16 x 12 pixels, 9 of 72 scouts became lost
within 60 s, against 2 before that commit. Most had reversed on the stairs. That changes the step by more than 0.8 m, as a jump against the direction of flight does, and for the next ten
frames conflicts needed no motion that explains them.

The next step tells the two apart: after a jump the earlier velocity returns, and after a reversal it does not. Under 24 x 18 pixels, only the first now lifts the need for an explanation, one frame later than before.
Denser sensors keep the stricter rule: at 24 x 18 and 32 x 24, 2 and 1 of 72 scouts were lost, none of them by it.

| | Before | After |
|---|---|---|
| Sound scouts that are lost, of 96 on seeds 1 to 16 | 11 | 4 |
| Those with no motion that explains their conflicts | 7 | 0 |
| Jumps of 0.85 and 1.1 m against the flight that are unnoticed after 10 s: steered, of 396 | 3 | 3 |
| The same flights without their waypoints, of 360 | 12 | 13 |

The other four, all on seeds 5 to 16, have a motion that explains the missed stairs by chance.

**Tests.** `test_thin_stairs_that_distant_rays_missed_are_no_wrong_motion`.
