# Four ordinary kinds of recording lost frames, or were refused

**Found by** an independent test of the inputs, with 100 frames each. All give 100 frames now.

| Kind | Before | Cause | Fix |
|---|---|---|---|
| Two cameras on one topic | 50 frames | The first image's `frame_id` served for all | A source for each `frame_id`, with the nearest colour camera |
| The clock is set back | 68 frames | Sorting interleaved both periods | `clock_steps.py` adds the step to all later times on that clock |
| ICL-NUIM's negative fy | Refused | No mirrored convention | One world axis and the camera's y are negated |
| An id after each pose | Refused | Exactly 8 fields | Further columns are ignored; the quaternion's norm still guards the order |

**Clock steps.** Log times were not used instead: a recorder on the robot steps too. Nor is every backward timestamp a step: one late message would
shift its stream against all others. A step must cover a span twice at the usual rate. A slow stream, such as `map` to `odom`, may not show the
step, and follows by its position in the file. The parts of a split bag are still ordered by log time.

**Negative fy** could also mean images stored bottom-up in a right-handed world, which would then be mapped mirrored. Its camera is upside down, so it is refused.

**Tests:** `test_bags.py`, `test_clock_steps.py` and `test_inference.py` in `tests/world/recording/`.
