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

## Turns, from the walls' headings

The wall check needs a wall on both sides of the turn, and left a third of the turns of 5 degrees unnoticed. The *heading check* remembers up to six azimuths of tall planes, modulo a right angle.
For each turn of 3 to 20 degrees it sums the log-likelihood ratio of every frame's planes, and stops each sum at 0. Three frames in favour make the scout unverified, but not lost. A wall at an old azimuth
ends that, and then the new azimuth is remembered too, so a wing at a small angle costs one suspicion. The check is off while under 70% of the frames agree with a heading, as in a round room.

`experiments/suspected_turns.patch` had the same idea, and failed for two reasons. Its surfels included parked cars, and their azimuths have 4 degrees of noise. And it needed six suitable frames
among the last 16, whereas a heading lasts. The filter's planes are already extracted and classified, so the check costs 20,000 operations a frame.

Errors that are unnoticed after 10 s, as turns of 5° and as 0.3 m with 3°. Other seeds guided the design. The open floors are three of `field` and of `field-hardware`, with 48 flights.

| Code | Eleven settings, of 318 | Unverified sound frames, of 16,973 | Open floors, of 288 | Unverified, of 12,060 |
|---|---|---|---|---|
| Before | 94; 61 | 3 | 186; 138 | 0 |
| First version | 12; 17 | 23 | | |
| Kept | 12; 22 | 3 | 39; 80 | 0 |
| Kept, after 30 s | 1; 4 of 198 | | 3; 22 of 238 | |

The first version found more, but suspected 3 of 24 sound flights under `field-hardware`'s drift. Each of these changes removed false suspicions on the tuning seed:

| Cause | Change | Sound flights suspected, of 24 with drift and 24 without |
|---|---|---|
| | First version | 3; 0 |
| A noisy column renewed a heading without moving it, so the heading lagged behind the drift | Sightings are weighted by their variance, and so is the time since which the yaw may have drifted | 1; not run |
| Columns scatter twice as far as their fits say | Four times the fit's variance | 0; 1 |
| Columns pulled a heading 2.7° off, and weak evidence against it added up for 20 s | A lower drift in the weights, and a cost of 0.3 for each frame | 0; 0 |

On that seed they raised the turns that `field` misses for 10 s from 21 to 34 of 144. Without columns, a wide hall missed 6 of 32 instead of 2.

At 3 degrees a minute, three times the sigma of `field-hardware`, a synthetic flight among noisy columns was still suspected once in ten minutes.

## The radius of what was written meanwhile

Some deltas leave between an error and its detection, and merged evidence never moves. Widening every radius by 5 degrees times the way since the last wall would cover them, but it would erode
the verified floor of every open hall. So the radius is raised afterwards. A scout keeps its last 96 writes, each with the time of its last frame. When a match moves a pose that had been verified, each tile with
a frame since the doubt began gets a delta without content, whose radius is the largest displacement of the tile's corners. A scout that is destroyed or never matches again raises nothing.

### When the error began

That radius, the samples that are withheld, and the scout's own points in its match all depend on the date of the error. Two dates were too late.

- **A turn** was dated by the last frame that did not favour one. Columns favour nothing, so on `field`'s floors 39 of 143 suspected turns counted frames as trusted that were up to 13 s younger than the turn.
  Those were written without a radius even after the match. Each turn is now dated by the last frame that *refuted* it, with a log-likelihood ratio under −3. None of the 143 is late, and the date is 2 to 4 s early in the median, and
  5 to 16 s for one in ten.
- **An error that only conflicts show** was dated by the first conflict, although it may be as old as the last verification. All of the last 96 writes now get the radius.

Not built: a radius at the moment of the suspicion, for a scout that never matches again. A tile's radius never falls, so each wing at a small angle would cost verified floor for good.

## What cannot be decided

Take two worlds. In one the drone flies the path p, and its odometry is right. In the other it flies p - e(t), and its odometry has the error e(t).
Both report p. If all surfaces in range run along e, the depth images are equal too. If the drone could fly both paths under its commands,
nothing is left to differ. That holds for a slow slide, and under an autopilot for a jump at a corner. The scout names the direction as
`unconstrained_azimuth_deg`, and the tile's card as its unconstrained axis.

A turn without a jump is decidable only from a wall that is seen before and after it: walls that differ in azimuth may be a bent building.
So the heading check only suspects it. The first attempt at that is `experiments/suspected_turns.patch`. With three frames on each side it left 76 of the 95 turns unnoticed, and
suspected one sound flight. With two it left about 60% as many, but sound scouts were unverified in up to a quarter of their frames, probably because of parked cars. It was not kept.
