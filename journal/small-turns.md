# Small turns

This entry is written from the code. The measurements that chose its thresholds were not recorded.

**Problem.** The motion check noticed only [54% of the turns of 8 degrees](straight-walls-and-lost-scouts.md). A small turn
moves few points out of their surface, so few points contradict the earlier frames.

**Decision.** A turn rotates every wall. `localization/turn_check.py` compares the azimuths of wall chords that two frames both
see, so a wall may be bent, and sums the significance over the last 8 frames. It accepts turns of 4 to 13 degrees: a larger
result is mostly an occlusion, and the motion check notices a larger turn.

`tests/localization/test_localizer.py` checks that most turns of 8 degrees stop a scout within 5 s.
