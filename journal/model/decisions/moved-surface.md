# Moved surface is found by mean residuals and steps, and replaced in one piece

**Problem.** A sample on a mapped patch was discarded, whatever its distance, so a [slab that fell on a floor](../bugs/fallen-slab-counted-as-the-floor.md)
stayed unmapped. A *cover vote* handled some moves over 0.22 m. The goal was 0.1 m, in flight.

**Why a threshold cannot do it.** 0.1 m is 51 distance units. A scout's base view has steps of 48 units with hysteresis, so an unchanged floor has a
residual of up to 42, the same over its whole plane. One frame adds about 16 units of pose and attitude noise, which its samples share. A slab of
0.1 m therefore has a residual of 9 to 93, and the ranges overlap. Subtracting the tile's median fails when the slab covers half of the tile, and it
turns the sawtooth of every gentle ramp into a move.

**Design** (`model/sampling/moved_surface.py`). Each cached patch has two more bytes: a running mean residual and its weight. Samples that were
buffered before the view arrived seed it, so a late read works the same way. An area starts at one of:

1. a step of 38 units between two level pairs of patches of one mapped plane. Quantization and pose error cancel in it;
2. a level neighbourhood that is off by 66 units plus the pose's error radius;
3. a single patch with surface over 112 units in front of it, which was the cover vote's job.

It grows by flood fill to the middle of the step. The delta retracts those patches and adds them again, so the format did not change.

**What each part gained.** The rig is `testbed/missions/moved_surface.py`: three scouts with the field scenarios' sensor errors patrol a hall of
16 x 12 m, at a random floor height. At 50 s two slabs fall and a part of the ceiling sags. The figure is the fraction of their faces that the tablet
has past the middle of the move, for 0.1 m, as the mean of 36 faces in 12 seeds.

| Version | After 30 s | After 60 s | Worst face | Patches retracted in the unchanged hall, of about 8,000 |
|---|---|---|---|---|
| Before (3 seeds; 6 unchanged) | 0.02 | 0.03 | 0.00 | 14 |
| Residuals, steps and flood fill | 0.80 | 0.93 | 0.47 | 25 |
| Flagged patches that are out of sight are replaced too | 0.88 | 0.98 | 0.72 | 32 |
| Four frames instead of three | 0.86 | 0.98 | 0.72 | 13 |
| The same once poses are declared exact, which enables rule 2 | 0.82 | 0.97 | 0.69 | 63 |
| Rejected: an area's rim must be a step | 0.62 | 0.95 | 0.04 | 63 |
| Rejected: that, only where the floor is behind the map | 0.79 | 0.93 | 0.00 | 63 |

The rim test removed the one false area among 24 passes over gentle slopes in the model, but none in flight, and it lost whole slabs.

**Wrong guesses.**

- *Flags can be permanent.* An early seed on the wrong side of a step then flooded the whole floor, up to 245 patches for a slab of 64. Flags are now
  recomputed from the means in every frame.
- *The side with the larger residual has moved.* With a view that is 36 units high, the floor has −36 and the slab +15. The outer side now counts as
  moved unless the inner one is beyond the view's error. The price: floor that sinks by 0.1 m can be drawn as a rise of its surroundings, by up to
  0.1 m. Only the replica knows the exact old distance; letting it choose the side was not built.
- *The mean residual is the best new distance.* It still holds frames from before the move, and put a ceiling that had sagged 0.1 m at 0.05 m. The
  buffered samples give the distance now.
- *Writing the true distance is enough.* If the view's code does not change, every later scout sees the same step and writes again. A replacement
  therefore moves by at least one step of a view, which overstates 0.1 m by up to 0.08 m.

**Three causes outside the filter.**

- A slab in the next layer was joined with the floor's patch by training, and averaged with it. That was the case of 0.3 m that failed at one height.
- A slab whose top lay in the next tile was dropped as that tile's duplicate. Samples now go to the tile that has their surface.
- Replicas ordered a retraction and its new patch apart. Of two concurrent replacements, the second could remove the first and then be refused, which
  leaves a hole; and old frames of a floor would be averaged into a newer slab. `model/field/replacements.py` applies both halves or neither. This was
  found by reading, and has tests.

**A marginal test.** Without the cover vote, a slope of 40% lost 22% of its area to a camera in its own plane, and the test allows 10%. Over 14 seeds
the old code failed 3 (once keeping only 26%) and the new code 2. The cause was older: a slope that is estimated from a view's steps is off by about
0.15, so an edge-on view did not count as one. Allowing for that error keeps at least 93% in all 14.

**On seeds that were not used for tuning,** after 60 s, with fractions capped at 1:

| Move and poses | Faces | Mean | Worst |
|---|---|---|---|
| 0.1 m | 18 | 0.96 | 0.65 |
| 0.2 m | 9 | 1.00 | 0.97 |
| 0.1 m, pose noise of 0.04 m (twice the default) | 9 | 0.98 | 0.90 |
| 0.1 m, drift of 0.01 m/√s | 9 | 0.86 | 0.00 |

The lost face was not traced. Under drift the scout's error radius disables rule 2, so only a step can start an area.

**What an unchanged building pays.** Simulated, before and after the commit; `field-demo` has four seeds, and the tower (80 drones, 12 floors of 32 m) one.

| | `field-demo` before | After | Tower before | After |
|---|---|---|---|---|
| Patches replaced | 3 to 5 | 39 to 127 | 40 | 525 |
| Areas of 9 patches or more | 0 | 0 to 4 | 0 | 13 |
| Geometry deltas | 1,182 | 1,235 | 4,720 | 4,649 |
| Their kB | 97.7 | 99.9 | 415 | 420 |
| MB on the air until usable | 2.44 | 2.36 | 17.95 | 17.80 |
| Usable, s | 45, 75, 65, 45 | 45, 70, 65, 45 | 190 | 185 |
| F-score at 10 cm | 0.981 | 0.978 | 0.965 | 0.972 |

The differences in deltas, bytes and time are within the spread between seeds. Most replaced areas in the hall were in corners that had been seen only
from afar, where either the map or the new samples were off by 0.1 to 0.2 m. With floor verification, whose scouts fly for longer, one more seed
replaced 432 patches, and sent no edge-on doubt. With a collapse, 99.5% and 99.2% of the fallen surface left the tablet within 30 s in two seeds, so the
removal of the sheet rule cost nothing that shows there.

**Size.** `model/sampling/` grew from 3,252 to 3,559 lines. The cover vote and the sheet rule were only about 70 lines, and they did not do the job:
telling 0.1 m from a view's error needs a mean, a step test and a flood fill (255 lines), and their wiring. Finer base views would make one threshold
enough, but every read would pay for them; that was not measured.

## Which side has moved, and the notice

**The lost face, traced.** A pose that is 0.1 m low gives the floor a residual of about −80, and a slab on it −29. The rule "the inner side has moved if the view's error cannot explain it"
then lowered the floor, and left the slab. It ignored the pose's error. Three of four heights in `test_moved_surface.py` found none of the slab that way. Sunken floor was the same
mistake with the other sign. Now both bounds include the error radius, and within them the side stays that has twice as many patches of the same mapped plane, in the tile and the eight around it.
The count only chooses the side, so it does not turn ramps into moves as the tile's median did.

`python -m benchmarks.moved_surface`, 0.1 m, after 60 s:

| Case | Faces | Before: mean, worst | After | After, on new seeds |
|---|---|---|---|---|
| Sunken floor | 8 | 0.45, 0.03 | 0.68, 0.38 | 0.74, 0.59 |
| Drift of 0.01 m/√s | 24; 18 new | 0.95, 0.44 | 0.95, 0.27 | 0.92, 0.21 |
| Exact poses | 9 new | | | 0.99, 0.93 |

So in flight the drift case did not improve on these seeds. In the worst face, part of the slab was replaced, and most of it was drawn at the floor's height. The likely cause: a replacement is at least the view's
distance plus one step, and a view that is 8 cm low and a pose that is low leave 2 cm. The replica could add the *step* to its exact distance instead, which changes the merge, and was not built.

**The notice** compares two views of a tile. A threshold of one GEOMETRY step announced 2 to 4 false areas in `field-demo` and dozens in `field`, since the code of a whole plane flips when a neighbour is added.
With the sum of both views' steps there were none in those runs, but 0.1 m shows only between FULL views. On the new seeds, 29 of 39 faces were announced, and one of 16 runs had a false notice of 5 m².
Sending the replica's replaced cells with each view would be exact, for a byte a view.

## What the missing shares are

The figure above counts only surface past the middle of the move. For floor that has sunk by 0.1 m, in 12 faces of six seeds, the whole area after 60 s was:

| Where the tablet has it | Share |
|---|---|
| Past the middle of the move | 0.66 |
| Lowered by 25 to 50 mm | 0.11 |
| Within 25 mm of the old height | 0.05 |
| Nowhere: retracted, and not yet added again | 0.17 |

So 5% is the old floor, and nothing is off by more than 0.1 m, which is within the least error radius of 0.15 m. The gaps probably come from the pit's sides, which vote for a hole. Replacing sunken patches
despite such votes gave 0.69 against 0.66, which is within the spread, and was not kept. Under drift, 18 further faces had a mean of 0.96, and 0.84 at worst.

**A false notice.** In `field-demo`, a ceiling's code went from 1328 to 1424 and later to 1376. A GEOMETRY code follows its neighbours', so it can be 42 units off on either side, and a small replacement flipped it by two steps.
Between two such views, a notice now needs more than that.

## Sunken floor and its verification

Eight exploring flights verified the hall, and then two parts of it sank by 0.1 m. Scouts saw 14 of the 16 pits again, each in 14 to 53 frames. Of their 969 inner pixels, 829 had been verified.
At the end, 41 were still at the old height, and none of those was verified, since a replacement clears the verdicts in and around it. Of 596 pixels on the rims, 18 were still `FLAT`: a ledge withholds a verdict, but does not withdraw an earlier one.
The other two pits were in one and three frames, and stayed verified as of the earlier visit.

## Rubble

`--rubble` lifts or lowers two heaps of blocks of 0.4 m. A heap has no mapped plane in which a step could show. Height errors of the mapped tops, for 8 heaps after 60 s:

| Move | Median error | p90 of its size | Notices |
|---|---|---|---|
| None | −0.03 to 0.03 m | 0.08 to 0.13 m | |
| Up by 0.15 m | −0.06 to −0.11 m | 0.16 to 0.21 m | 0 |
| Down by 0.15 m | 0.03 to 0.09 m | 0.15 to 0.20 m | 1 |
| Up by 0.2 m | −0.04 to −0.09 m | 0.15 to 0.22 m | 3 |

So half to two thirds of such a move is drawn, and the error's p90 exceeds the radius of 0.15 m by up to 0.07 m. The measure takes each block's top as level, which is part of the first row.
