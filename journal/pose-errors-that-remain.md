# Slides go unnoticed, a slope passes for drift, and bends keep their drift

**Open.** The project's own measurements found all three ([small-turns.md](small-turns.md),
[pose-correction.md](pose-correction.md)), and list what was tried. This entry adds repeatable cases, with four scouts and no shared
map, and no new attempt. The expected failures are in `tests/localization/test_pose_limits.py`.

| Case | Measured | Cause |
|---|---|---|
| A slide of 2 m in 4 s along a straight corridor | 6 s later, three scouts are 2 m off, not lost, with radii of 0.23 to 0.28 m. Across the corridor, three are lost and one is corrected | Two noise-free depth images 2 m apart along it are identical, so no check of depths can see the slide |
| A slope of 1%, 32 x 24 pixels, depth noise 0.02, no drift | The largest error grows from 0.09 to 0.43 m on seed 33, and from 0.08 to 0.31 m on 42; not on 31, 32 and 41 | The slope passes for drift |
| Full drift, seed 21 | The 90th percentile is 0.37 m in the 40 m bend (0.62 uncorrected), 0.32 m (0.47) in the S-bend, and 0.16 m (0.48) in the straight corridor | Only a straight wall fixes the yaw. A usable map needs 90% within 0.15 m |
