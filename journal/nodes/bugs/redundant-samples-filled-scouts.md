# Scouts in range shed samples, and evicted their frames for samples that added nothing

**Found by** a measurement of `pollard`, in which one seed shed 0.2 million samples for an unknown reason.

**How it showed.** In a trace of `field`, seed 1206, scouts with a working radio had shed 8,565 samples by 285 s. The median scout
had evicted over half of its 32 frames, which are its best evidence of a new hole.

**Cause.** All 381 shed buffers had no new area. After a read, samples that nearby surface explains stay buffered, in case more frames
turn them into surface. Once the scout had left, nothing removed them but shedding, which comes after frames and markings have gone.

**Fix.** When memory is short, such a buffer goes first, once its tile has been out of sight for 15 s. Its samples count as redundant,
as they would if they had been fitted. Buffers with less new area than a write needs are kept: dropping them would shed good samples
while caches remain.

**Result.** `field` shed nothing by 285 s, and `pollard`, seed 1201, nothing by 330 s; that seed was not traced before the fix.

**Open.** By 620 s, `field` had shed 0.63 million samples in 5,650 buffers, of which 5 were worth a write. From 390 s on, the median scout
had again evicted its frames: it held about 220 tiles that awaited a write, and 160 whose gain was too small for one. `final_recall`
was 0.999. `test_drained_scout_holds_no_new_surface` is an expected failure.

**Test.** `test_samples_that_add_nothing_displace_no_frames_and_are_not_shed` in `tests/nodes/scout/test_sample_delivery.py`.
