# Late frames, a fast autopilot or a stopped clock shifted exact poses

Independent tests of the hardware API found four triggers, all with drift-free poses.

| Trigger | Before | The same script afterwards |
|---|---|---|
| Frames 2 s late for 6 s | Shifted by 1.94 m, with 3 deltas written | No correction |
| An autopilot at 2 m/s, with `speed_m_s = 1` | One scout lost; 608 to 621 m² mapped | None lost; 1,096 m² |
| A clock 14 s behind, which the node holds at 0 | Shifts of up to 7.6 m; 35 m² wrong | None lost; 0.0 m² wrong |
| One frame repeated for 5 s | Shifted by 2.55 m | It had no script |

**Cause.** `JumpDetector` undid every step longer than the planned speed times the interval between deliveries. Neither is a
physical limit, and the depth image was never consulted.

**Fix.**

- Such a step is only suspect. The last ten frames' points are projected into the new image with and without it, and a clear
  majority decides. Only points that are in view both ways count, since a shorter step overlaps more.
- If the depths cannot tell, the frame is not mapped, and the next one decides: a second long step is flight.
- A steady velocity raises the limit, up to 5 m/s.
- The distance from a frame's position to `get_position()` is its lag, which the next step may make up.
- A repeated pose does not advance the detector's time, and an interval of 0 is replaced by the previous one.

**Not chosen, and not built:** an exposure time in `SensorFrame`. Existing drivers would not set it, and it does not help a fast autopilot.

**Measured** on cached frames of 12 flights (a generated building, a corridor and a hall, seed 77), with a planned speed of 1 m/s.
The counts are right / lost / over 0.4 m off and not lost.

| Case | 9700f3f | After |
|---|---|---|
| Flown at 1.5 m/s | 10 / 0 / 2 | 12 / 0 / 0 |
| Flown at 2 m/s | 3 / 4 / 5 | 12 / 0 / 0 |
| Flown at 3 m/s | 2 / 6 / 4 | 12 / 0 / 0 |
| A true jump of 1 m, 5 s later | 16 / 7 / 1 | 16 / 7 / 1 |
| Of 2 m | 23 / 1 / 0 | 24 / 0 / 0 |
| Of 5 m | 11 / 1 / 0 | 11 / 1 / 0 |

**Cost.** An undecided step loses one frame, and a true jump is then undone one frame later. By design, a single fast step that
the depths cannot decide is still taken for a jump.

**Test.** `tests/localization/jumps/test_frame_timing.py`; all ten cases fail at 9700f3f.

## Stalls of the host

On a starved host, a scout with exact poses once flew by [a false correction of 26 m](../../runtime/decisions/driver-loop.md#what-went-wrong). Reading the devices before the clock was meant to fix that, and nobody could repeat the run.
A fuzzer did: it flies the localizer for 40 s, and stalls 2% of its cycles for 0.2 to 10 s, before the reads and between them.

| Code, with the devices read before the clock | Flights with a correction over 0.5 m | Largest | Lost |
|---|---|---|---|
| Before | 80 of 100 | 40 m | 75 |
| A tracked position may be as old as the stall before it, and the tracked velocity is at most the speed limit | 3 of 100 | 6.6 m | 2 |
| A step over a gap no longer predicts the next step at its full length | 8 of 500 | 8.9 m | 20 |
| A frame's step may span the last stall and its own interval, and at least the median interval | 0 of 500 | | 0 |

**Wrong guess:** that the order of the reads matters. With the clock first, 68 of 100 flights had such a correction. A stall between the two reads gives one step too little time in either order, and only
its place differs. With the devices first it is the step *after* the long interval, which the detector can allow for. A correction far above the stall's flight came from a velocity that was
measured over such a step, and then extrapolated over the next stall.

The scout was unverified after each such jump, so it wrote nothing from that pose. `test_stalls_of_the_host_give_no_correction` runs 40 of these flights.
