# Small turns, restarts, and drift that is not there

**Decision.** Overlapping frames are compared by the azimuths of their walls. The search refuses a pose that it cannot
tell from a neighbouring one. A restarted scout asks the tablet whether it was lost.

The method is that of [bends-and-slopes.md](bends-and-slopes.md): cached frames and no shared map. Here an injected
turn also rotates the later steps, as a real odometry's does. A flight counts as stopped if it is lost, or right, after 5 s.

## Lost scouts

Each error hit 96 flights in six buildings, on seeds that were not used for tuning.

| Error | Stopped within 5 s, before | After | Resumed wrongly, before | After |
|---|---|---|---|---|
| Turn of 8 degrees | 62 | 81 | 11 | 0 |
| Turn of 15 degrees | 90 | 91 | 3 | 0 |
| Turn of 25 degrees | 93 | 94 | 4 | 1 |
| Turn of 40 degrees | 92 | 92 | 4 | 0 |
| Turn of 90 degrees | 88 | 87 | 4 | 2 |
| Step of 0.6 m | 79 | 81 | 1 | 2 |
| Slide of 2 m in 4 s | 58 | 62 | 8 | 8 |

Two other sets of seeds stopped 84 and 86 of the turns of 8 degrees, and a 32 x 24 sensor 28 of 48. Most missed
slides run along a corridor.

| Change | Effect on the tuning seeds |
|---|---|
| The turn check | The motion check ignores 2 to 3 pixels around a point, which is 4 to 5 degrees. Stopped after 8 degrees: 67% to 88% |
| No shift whose peak touches the edge of the range, or that has no walls across it | Wrong resumes after 25 degrees: 10 to 1. One false alarm had moved a scout 3.7 m along a corridor |
| A range of 22 degrees, not 16 | The rule above had refused every turn of 15 degrees; 56 are found again |
| Staying must beat every turn of 8 degrees or more | Wrong resumes after 8 degrees: 20 to 2, and to 0 when the rule also covers alarms that blame a translation |

- **Failed: one pair of frames.** With 5 degrees as the threshold, 3 to 82% of the exact flights had a false alarm.
- **Failed: summing each frame's best pair.** One bad earlier frame then counts repeatedly. Every pair now counts, up to 3.5 sigma.
- The price is a rare false alarm that lasts, since a scout in a corridor never sees its trusted points again: about one
  more exact flight in 1,000.

## Restarts

A scout has no disk. Starting every restarted scout as lost would stop it for good in unmapped space, so it asks the
tablet, which already stored the answer. Its first version held back only new writes, and two deltas left through the
reads for revalidation. The tablet also used to drop a restarted scout's earlier uncertainties.

## Exact poses

Of 264 cases (22 buildings, four sensors, three seeds), those whose 90th-percentile error grows by over 0.01 m:

| Seeds | Before | After | Flights that ever report drift, of 1,056, before | After |
|---|---|---|---|---|
| 31 to 33, which guided the last change | 10, by up to 0.49 m | 1, by 0.20 m | 17 | 3 |
| 41 to 43 | | 2, by up to 0.02 m | | 7 |

| Change | Effect |
|---|---|
| A yaw rate proves drift only between straight walls | A wavy wall had passed for 4 degrees a minute. 13 cases became 6. With yaw drift alone, the mean error rose from 0.21 to 0.22 m (0.24 uncorrected) |
| No correction below 95% if the jitter exceeds 0.03 m | Three fewer cases on each of two sets of seeds. Without the early thresholds for any sensor, `demo` lost up to 0.03 m under drift |
| The drift test subtracts the slab's mean slope | Reports of drift fell from 5 to 2 on one set. The number of cases did not change clearly |

**Open.** A slope of 1% still passes for drift with a 32 x 24 sensor. With `pose_drift_m = 0.01` alone, 9 of 88 cases are
up to 0.07 m worse than uncorrected, all in bent corridors. With the full drift one of 88 is, a round room.

## A warning without drift

`field-demo` seed 931 warned at 183 s. Its scouts had landed after 60 to 100 s of frames with drift not ruled out, and
the timeout of 180 s, after which more likely than not suffices, ran on while they saw nothing. It now counts sensing
time. A sensor that sees almost no surface twice (under 0.05 anchors a second, against 0.17 or more for 8 x 8 pixels) gets 45 s.

One of 14 further missions warned at 35 s: one of 19 scouts had passed 95% by chance, and then landed. The report now needs
99.5%, while the correction still starts at 95%. The table above counts the flights that pass 95%.
