# With an 8 x 8 sensor, exact scouts count as lost (open)

**Found by** an independent test of the fixes for poses, on real processes.

**How it showed.** Without drift or faults, scouts were lost in 40% of their frames, and two shed half of their samples.

**Attempt.** The motion check's grid of 12 x 12 counts such a pixel up to four times. Raising its threshold by that factor gave 39%,
and was not kept, so another check raises these alarms too. Rays 11 degrees apart may pass on both sides of a column that an earlier
frame has hit; that is not confirmed.

The new comparison against thumbnails had made this worse, with a recall of 0.85 against 0.94. Such a sensor now has no thumbnails,
and the first case has a recall of 0.94 and sheds nothing. Two of six scouts are still lost for a minute.

**Test** (expected failure): `test_small_sensor_does_not_stop_an_exact_scout` in `tests/nodes/test_pose_false_alarms.py`.
