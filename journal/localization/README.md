# Localization

Drift correction and lost scouts.

## Decisions

| Entry | Decision |
|---|---|
| [pose-correction](decisions/pose-correction.md) | Correct drift with a Kalman filter over unbounded walls and slabs, once drift is shown |
| [bends-and-slopes](decisions/bends-and-slopes.md) | Use a wall only once it has proved straight, and check each frame against the last seconds |
| [straight-walls-and-lost-scouts](decisions/straight-walls-and-lost-scouts.md) | Mix in a filter with exactly straight walls, and give a lost scout no timeout |
| [small-turns](decisions/small-turns.md) | Notice a small turn from the azimuths of walls that two frames both see (replaced by pose-steps) |
| [field-hardware](decisions/field-hardware.md) | Change nothing for drift, since the mesh binds and no scout stays lost |
| [pose-steps](decisions/pose-steps.md) | Find a step from paired wall surfels, the commanded flight and the walls' headings, and raise the radius of what was written meanwhile |
| [rivals](decisions/rivals.md) | Compare every floor and the nearby bays, and let two scouts verify a floor only by shared objects |
| [unique-matches](decisions/unique-matches.md) | A match must beat the other floors, by the raw depth images |
| [verify-before-writing](decisions/verify-before-writing.md) | A pose is unverified until the map confirms it |

## Bugs

| Entry | Bug |
|---|---|
| [ceiling-taken-for-a-turned-wall](bugs/ceiling-taken-for-a-turned-wall.md) | In small rooms, a scout with exact poses was lost for good |
| [flown-steps-taken-for-jumps](bugs/flown-steps-taken-for-jumps.md) | Late frames, a fast autopilot, a stopped clock or a stalled host shifted exact poses |
| [gaps-in-jumps-wipes-and-view-merges](bugs/gaps-in-jumps-wipes-and-view-merges.md) | Three gaps remain in the fixes for jumps, wipes and merged views |
| [inverted-camera-disabled-the-turn-check](bugs/inverted-camera-disabled-the-turn-check.md) | With a camera that is mounted upside down, the turn check did nothing |
| [jump-during-a-frames-delivery-was-taken-for-lag](bugs/jump-during-a-frames-delivery-was-taken-for-lag.md) | A jump of the odometry between a frame's exposure and its delivery was not undone |
| [pose-errors-that-remain](bugs/pose-errors-that-remain.md) | Slides along a corridor go unnoticed, and bent corridors keep their drift |
| [second-jump-and-jump-in-a-gap](bugs/second-jump-and-jump-in-a-gap.md) | A second jump of the odometry, or one during a gap in the frames, went unnoticed |
| [slope-moved-exact-poses](bugs/slope-moved-exact-poses.md) | A slight slope moved exact poses with a coarse sensor |
| [thin-level-sheets-make-scouts-lost](bugs/thin-level-sheets-make-scouts-lost.md) | Beside a thin shelf or a level grid of bars, exact scouts count as lost (open) |
| [thin-stairs-made-scouts-lost](bugs/thin-stairs-made-scouts-lost.md) | With a coarse sensor, thin stairs made exact scouts lost for the rest of their flight |
| [true-jump-taken-for-flight](bugs/true-jump-taken-for-flight.md) | A true jump of the odometry was taken for flight, and the scout wrote 2 m off |
| [late-host-never-wrote](bugs/late-host-never-wrote.md) | A late host's scouts never wrote |
