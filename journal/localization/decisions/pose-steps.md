# Find a step from paired wall surfels, and from the commanded flight

## The problem

A sudden error of 0.5 m and 5 degrees went unnoticed in about one flight of eight, and the scout wrote on with a radius that did not cover it.
There were three causes. The motion check counts points that a later frame sees through, which needs a wall that faces the step, and it
tried only pure turns and pure translations. The turn check needed chords of walls, and ignored turns under 4 degrees. And in an open
hall, no wall may be seen both before and after the step at all.

## The design

- **The wall check** replaces the turn check. It keeps 16 frames as grids of upright planar patches, pairs them along lines of sight, and
  solves for x, y and yaw. The normal equations are summed for each possible moment of the step, with each frame's jitter and the drift
  folded in, so one chi-square test covers all mixtures of turn and translation.
- **The step predictor** needs no surface. A steered drone flies toward its waypoint, so a step 0.35 m off that way is a suspected jump. Under an
  autopilot, the prediction is the two adjacent steps, if they are equal. The scout is unverified until the walls refute the jump, or a match confirms the pose.

## Results

`python -m benchmarks.pose_steps`, on 137 lone flights with 17,000 frames: garages with and without drift, a wide hall, an office, a home, railings,
rebar, a corridor, and sensors down to 16 x 12. Each cell counts the errors, of 302, that were unnoticed after 10 s.

| Code | 0.5 m and 5° | 0.5 m | 5° | 0.3 m and 3° | False alarms |
|---|---|---|---|---|---|
| Before | 42 | 54 | 252 | 185 | 3 |
| The wall check, first version | 18 | 28 | 95 | 71 | 6 |
| With the predictor, and the two fixes below | 0 | 2 | 75 | 33 | 3 |
| With 16 frames instead of 18, a threshold of 0.35 m, and no bars in the motion check (of 305) | 0 | 6 | 95 | 63 | 1 |

The first two rows count any alarm as noticed, and the others only a scout that ends unverified or right. The same flights guided the design.
Two of the three false alarms were the motion check's at railings, whose bars fall between the rays of another frame. It now omits upright bars.
Omitting thin level surface too made a slab's edge raise an alarm with 16 x 12 pixels. Sound flights were unverified in 4 frames.

- **Surfels at an edge** gave false alarms: from 0.3 m a block is 4 cm wide, and another pose's jitter moves it onto the wall behind. A surfel now needs
  0.12 m of wall on both sides.
- **Noisy normals fixed the position along a wall.** 500 surfels with 4 degrees of noise give a spurious sigma of 0.07 m, which refuted true jumps.
  Each pair of frames now drops an axis with under 2% of the information.
- **Failed: the adjacent steps for steered drones.** They sidestep or pause in 1% of their frames, about once per flight. Autopilots do in 0.02%.
- A threshold of 0.3 m, and vertical offsets, suspected a few planned corners. Slabs show a vertical jump anyway.
- The check takes 18 kB. Tests of a scout with 710 kB failed by that, so depths, landmarks and likelihoods are now stored in narrower types, and the
  localizer is 2 kB smaller than before. The memory test also seemed to find 43 kB unaccounted. Those were attribute names in CPython's type cache,
  which Numba's dispatch fills. The test now clears that cache, and allows no excess.

## What cannot be decided

Take two worlds. In one the drone flies the path p, and its odometry is right. In the other it flies p - e(t), and its odometry has the error e(t).
Both report p. If all surfaces in range run along e, the depth images are equal too. If the drone could fly both paths under its commands,
nothing is left to differ. That holds for a slow slide, and under an autopilot for a jump at a corner. The scout names the direction as
`unconstrained_azimuth_deg`, and the tile's card as its unconstrained axis.

A turn without a jump is decidable only from a wall that is seen before and after it: walls that differ in azimuth may be a bent building.
Treating such a difference as a suspicion is `experiments/suspected_turns.patch`. With three frames on each side it left 76 of the 95 turns unnoticed, and
suspected one sound flight. With two it left about 60% as many, but sound scouts were unverified in up to a quarter of their frames, probably because of parked cars. It was not kept.
