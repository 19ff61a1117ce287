# A jump of the odometry between a frame's exposure and its delivery was not undone

**Found** by an independent test of the fix for late frames, through the hardware API. With frames 0.1 s late and a jump of 6 m in
that time, one scout stayed lost and another wrote 83 m² of misplaced surface.

**Cause.** The detector excuses a long step by the last frame's lag: the distance from its pose to the position at its delivery. That
position already had the jump, so the lag was the jump's size, and excused it in the next frame.

**Fix.** The lag grows by at most the distance between two deliveries. If that distance exceeds the speed limit, it grows only by
what the limit allows in the added delay. Asking the depths whenever the lag excuses a step was not chosen, since they may be undecided.

**Test:** `tests/localization/jumps/test_frame_latency.py`, also with a delay above the frame interval.
