# A second jump of the odometry, or one during a gap in the frames, went unnoticed

**Found by** independent tests of the swarm on real processes. After two jumps of 3 m, 4 s apart, 3 of 4 scouts wrote over 1.5 m
off. In the same case, none does now.

**Causes.** An undone jump counted as a sample of the noise, and raised the threshold for 16 frames. A gap permits a step of any
length that could have been flown. And the depth check had two blind spots: it needed one translation of at most 0.75 m to explain
the conflicts, and it only looked for new images that see through old points. A wall that has come nearer hides those points.

**Fix.**

- A jump is no sample of the noise, and the depths can confirm any step above the speed limit.
- Between frames a drone follows `get_position()`, and undoes a jump that the next frame shares.
- The history keeps a 16 x 12 thumbnail of each frame, which must not see through the new points.
- After a gap or an irregular step, conflicts make the scout lost without an explanation.

**Measured** with the `Localizer` alone, 11 s after the fault, in 120 cases in three buildings, on seeds that were not used for
tuning. The counts are right / lost / over 0.6 m off and not lost.

| Case | Before | After |
|---|---|---|
| No fault; a gap of 3 s without a jump | 120 / 0 / 0 | 120 / 0 / 0 |
| Late frames; a repeated frame | 119 / 1 / 0 | 120 / 0 / 0 |
| Two frames swapped | 73 / 45 / 2 | 71 / 48 / 1 |
| One jump of 3 m | 117 / 3 / 0 | 115 / 5 / 0 |
| One of 1 m | 89 / 25 / 6 | 91 / 28 / 1 |
| Two of 2 m, 1.5 s apart | 10 / 76 / 34 | 94 / 25 / 1 |
| 6 m, and 1.5 m after 2 s | 5 / 89 / 26 | 107 / 13 / 0 |
| 3 m in each of two frames | 2 / 100 / 18 | 33 / 87 / 0 |
| 2 m, 7 s after a burst | 45 / 48 / 27 | 69 / 44 / 7 |
| 2 m in a gap of 3 s | 2 / 83 / 35 | 110 / 10 / 0 |
| 2 m in a gap of 6 s | 2 / 22 / 96 | 110 / 10 / 0 |
| 2 m in a gap of 3 s without positions | 2 / 83 / 35 | 5 / 98 / 17 |
| 1 m upwards in such a gap | 7 / 33 / 80 | 17 / 95 / 8 |
| 2 m in a gap of 6 s without positions | 2 / 22 / 96 | 0 / 53 / 67 |
| 2 m while every frame comes twice | 1 / 78 / 41 | 17 / 79 / 24 |

**Tried.**

- Thumbnails of single pixels gave false alarms. Each pixel is now its block's second smallest depth, which keeps thin objects.
- **Wrong guess:** that the remaining scouts had been lost and then resumed. A stricter search changed none: nearly all had never noticed.
- The first thumbnails added 15 kB, which starved scouts with the smallest memory. The history now stores depths in place of
  points, and is smaller than before.

**Cost.** The chip is charged for one more comparison of 43,000 operations per frame, and twice as much for explaining a conflict.

**Open.** If `get_position()` stops too, only overlapping frames can show a jump. Around a gap of 6 s in a bent corridor, they
shared at most 6 points after the jump. Requiring the map to verify the pose after every such gap was not built.

**Tests.** `test_repeated_jumps.py`, `test_jump_estimate_error.py` and `test_jumps_in_gaps.py` in `tests/localization`. The last
has the expected failure.
