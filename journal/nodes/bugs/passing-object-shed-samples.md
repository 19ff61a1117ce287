# A passing object beside a dropped frame made exact scouts shed up to 67% of their samples

**Found by** an independent test of the fixes for poses, on real processes.

**Cause.** After a gap in the frames, conflicts count as a wrong motion even if no motion explains them, and two wrong motions count
as proof that the held samples are wrong. The first rule was new, and a moving object meets it.

**Fix.** An unexplained conflict still stops the scout until its pose is verified, but is no part of that proof. Of 20 timings of the
object, a scout discards its samples in 5, against 20 with the new rule and 8 before it. In the rest, the object fits a turn of the
camera twice. Exempting single dropped frames, and explaining without thumbnails, did not end that, and were not kept.

**Cost.** A scout whose pose jumps and jumps back, with either inside a gap, may keep the samples from between.

**Test.** `test_passing_object_does_not_make_a_scout_discard_its_samples` in `tests/nodes/test_pose_false_alarms.py`, which failed before. Its last case is an expected failure, and on real
processes one scout of four still shed 57%.

Since [conflicts at one pixel count once](../../localization/bugs/thin-stairs-made-scouts-lost.md), the first timing passes by chance, and the expected failure has
another. With an object twice in every 20 s, 13 of 20 timings fail, against 11 before.
