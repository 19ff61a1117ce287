# Poses in centimetres were accepted, as a building of 404 m

**Found by** an independent test of recordings.

**Cause.** The pose convention was chosen at known depth scales only. With poses in centimetres or inches none fits, so a wrong convention won, under which the later search for the scale rejected nothing.

**Fix.** The conventions are also compared with the poses in millimetres, centimetres, inches and feet. The right one then wins, and the refusal names `building.scale`.

**Cost.** Four more scales for each of 16 conventions.

**Test.** `test_poses_in_another_unit_are_not_taken_for_other_axes` in `tests/world/recording/test_inference.py`. Centimetres and inches failed before.

**What failed.** Giving those units to the search for a time offset too made it find 0.9 s on a straight track with exact poses.
A second test then found noisy world-to-camera poses on a sideways pass misread: the documented convention tied at another unit, and was then accepted in metres.
So such a convention now stands only if it contradicts metres, which leads to the refusal.
