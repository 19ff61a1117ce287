# A true jump of the odometry was taken for flight, and the scout wrote 2 m off

An independent test of the swarm found this regression of the fix for late frames and fast autopilots. Four scouts jumped by 2 m.
Two kept the error without being lost, 24 deltas were acknowledged, and 2.1 m² of the map were wrong. Now all four undo the jump,
none writes with the error, and three reruns during the fix had 0.0, 0.0 and, with the final code, 0.1 m² wrong of about 1,125 m².

**Cause.** `verify_jump` counted every point that did not fit the undone pose as evidence of flight. But the jump is an estimate,
up to 0.6 m off in a turn, so floors and ceilings fitted the reported pose better. Occluded and out-of-range points counted too.

**Fix.**

- A point refutes a jump only if it is in range, and the image sees through it for all of 12 errors of the estimate, up to 0.5 m.
- If the plain vote favours flight without refuting the jump, a scout that undoes the step is lost until its pose is verified.
- Two twins. A jump spread over two frames passed for a flight at over 10 m/s; the scout is now lost. A burst of frames raised
  the speed limit to 5 m/s for good, which hid later jumps; a speed above that is now ignored.

**Measured** with the `Localizer` alone and no shared map, 11 s after the fault, at 34 instants on each of six seeds (the last
three rows: one seed). The counts are right / lost / over 0.6 m off and not lost.

| Case | 9700f3f | Before | After |
|---|---|---|---|
| Jump of 3 m in x | 195 / 9 / 0 | 150 / 41 / 13 | 176 / 28 / 0 |
| Of 2 m in y | 195 / 9 / 0 | 163 / 20 / 21 | 176 / 28 / 0 |
| Of 1.5 m in z | 195 / 9 / 0 | 186 / 6 / 12 | 191 / 13 / 0 |
| No jump: two frames swapped | 154 / 45 / 5 | 191 / 10 / 3 | 131 / 71 / 2 |
| No jump: frames and `get_position()` 2 s late | 12 / 139 / 53 | 145 / 34 / 25 | 74 / 107 / 23 |
| No jump: a queue drops 7 frames, `get_position()` late | 5 / 159 / 40 | 165 / 33 / 6 | 139 / 65 / 0 |
| 5 m in each of two frames | 0 / 11 / 23 | 0 / 5 / 29 | 0 / 33 / 1 |
| 2 m, 7 s after a burst | 9 / 16 / 9 | 0 / 18 / 16 | 10 / 14 / 10 |
| 2 m after a frame repeated for 3 s | 2 / 18 / 14 | 0 / 10 / 24 | 0 / 16 / 18 |

**Tried.** Allowing for the estimate's error alone gave 9700f3f's 30 / 4 / 0 on the first seed, but shifted exact poses after
dropped frames (3 of 34). Other seeds then showed the occluded points. Making every undecided jump a lost scout lost 14 of 34
after a jump of 10 m, and hardly changed the wrong poses.

**Cost.** More scouts are lost after a jump, and after frames that are swapped, or late together with `get_position()`. A suspect
step takes 14 projections instead of 2. Other steps are unchanged; 72 of 72 flights at 1.5 to 3 m/s end right, as before.

**Open.** A jump that the speed limit or the noise threshold permits, after a gap, repetitions or a burst, is never shown to the depths.

**Test.** `tests/localization/jumps/test_flight_like.py`; all cases failed before. The gap is its expected failure.
