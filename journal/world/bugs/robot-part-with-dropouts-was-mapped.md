# A robot's part with missing readings stayed in the frames

**Found by** an independent test of recordings: a bumper, half of whose readings were 0, was 4.1% of the scouts' pixels.

**Cause.** Missing readings counted in the median depth, and in the shares of constant and of vacated frames.

**Fix.** All three count only the frames with a reading at that pixel, of which four must show it vacated.

**Test.** `test_robot_with_missing_readings_is_omitted` in `tests/world/recording/test_body_mask.py`. Dropouts of 50 and 70% failed before.
