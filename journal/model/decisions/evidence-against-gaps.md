# Verified floor needs evidence against gaps, and a margin

**Problem.** With [the first rules](verified-floor.md), 32 of 77 hazard buildings had an unsafe answer: 31 pixels over a drop, 88 beside an unmarked one, and 18 routes
without a warning. Pictures of the failures showed three causes.

| Cause | Why more of the same evidence could not help |
|---|---|
| A grating of deep bars | A level camera's steepest ray has a slope of 0.75. With gaps of 0.15 m and bars 0.1 m deep, every ray ends on a bar, so counting rays that pass finds nothing |
| The margin was one pixel | A pixel seems supported with a third of it over a hole. The check, and a person, need the *neighbour's centre* on floor |
| Routes had no margin around unknown floor, and plans had | Two rules |

## Pits

A ray that enters a gap of width g at a distance d sinks by up to g / d of the camera's height: 5% at 3 m, against a depth noise of 1%. The height of the camera cancels.
A frame's pose error is three times the noise, so the sinking shows only against the adjacent returns of the same image. A *pit* is a return that is lower than the
highest of the next three on both sides, along a row or a column. Steps and slopes are monotonic, and give none.

Share of returns that are pits, by threshold, from 150 synthetic frames of each surface:

| Threshold | Solid floor | Gaps of 0.15 m at 1.9 m | 2.5 m | 3.1 m | 3.9 m |
|---|---|---|---|---|---|
| 3.5% | 0.7% | 26% | 19% | 14% | 9% |
| 4% | 0.18% | 22% | 15% | 10% | 6% |
| **4.5%** | 0.04% | 19% | 11% | 6% | 3% |

One neighbour on each side instead of three halves the rate. The last row is about 0.66 m² / d², which is what a clean return is worth in `gap_score`, a sequential test.
With the density of rays, the evidence falls as the fifth power of the distance: only views within about 3 m count.

## What each part gave

Replays of the logged frames of 18 hazard buildings, each scout with its own columns; a pixel counts if it was verified at any of five times.

| Rules | Verified pixels | Over a drop | Beside one | Sound floor with `DROP` |
|---|---|---|---|---|
| Before | 63,502 | 18 | 99 | 314 |
| Pits, a margin of two pixels, and `DROP` only for rays under known floor | 41,282 | 0 | 1 | 112 |
| The outer ring may be an open drop | 42,275 | 0 | 1 | 112 |

That first version asked for a likelihood ratio of 150 from each square of four pixels, which cost too much. Share of `field-demo` verified at 105 s, on the old flights of seed 11:

| Rules | Share |
|---|---|
| Before | 0.74 |
| First version | 0.50 |
| With a margin of one pixel | 0.68 |
| With no least evidence; and no pits either | 0.68; 0.71 |
| **A ratio of 7, lighter pits, and the margin at low ceilings** | 0.67 |

The ratio was lowered on this bench: a hole of 0.5 to 1.2 m under the worst grating of the generator, at a random angle, seen from one side. Failures of 120:

| Rule | Gaps of 0.15 m, bars 0.1 m deep | 0.21 m and 0.08 m |
|---|---|---|
| No pits | 117 | 22 |
| Pits, and a ratio of 1 | 0 | 0 |
| **Pits, and a ratio of 7** | 0 | 0 |

A ratio of 1 suffices there because the sweeps of free space bring enough rays by themselves. The roughness of a column, and its counts of rays, passes and edges, were deleted.

**Low ceilings.** One of 12 further buildings had a ceiling at 1.79 m that reached 25 mm into a verified pixel, and was seen only from below. A pixel beside an overhang now takes its limit.

**False drops.** A ray that skims a descending slope also ends far under the pixel that it enters, so rubble was red, which closed routes. A ray now has to pass under floor beyond that pixel.

## Results

`benchmarks.map_safety --first-seed 5000 --rod-count 2`: 100 buildings that no rule was tuned on. The rules were the same in all; the first 80 were flown with level floor first (below).

| | At 70 s | At the end | Before, at the end, in 77 without rods |
|---|---|---|---|
| Verified pixels | 127,324 | 283,442 | 268,652 |
| Partly over a drop | 4 | 4 | 31 |
| Beside a drop that is not red | 0 | 0 | 88 |
| Obstructed; overstated headroom | 0; 0 | 0; 1 | 1; 1 |
| Free ROS pixels with an obstacle or a gap; at a kerb | 0; 0 | 0; 0 | 9; 3 |
| Routes; wholly verified | 2,559; 120 | 2,889; 398 | 2,259; 431 |
| A verified stretch is beside a drop without a warning, or otherwise unsafe | 0 | 0 | 18 |
| An unverified stretch is over a drop | 45 | 27 | 3 |
| True floor that is verified | 24% | 51% | 57% |
| False alarms: true floor that is red; black | 1.0%; 0.8% | 0.8%; 0.6% | 0.8%; 0.5% |
| False alarms: drop warnings with no drop within 1 m | 409 | 341 | 371 |

- **The goal of no unsafe pixel is missed in two buildings** (5042 and 5070). In both a slab covers a hole but for a slit of about 25 mm at its foot. Rays are 60 to 90 mm apart there. Only leaving every
  step unverified would exclude it, and with it every stair and kerb, so it is a stated limit.
- The overstated headroom was 3.78 m for 3.74 m, over a narrow beam that the map lacked. Uneven floor now allows for the highest step, which removed it when that building was scored again.
- Unverified stretches cross more drops than before. This was not traced; the stricter rule for `DROP` is the likely cause. A high `gap_score` could mark such floor.
- None of the 200 rods stood in a verified pixel. On a bench of 200 lone rods, checked every 8 s, one of 20 mm did for a while, and none of 40 or 60 mm.

`field-demo`, seeds 11, 12 and 13: usable at 50, 80 and 65 s; 54, 60 (after 50 s) and 59% verified 60 s later, against 63, 64 and 61% before; 5.4 to 5.8 MB in 130 s, against 5.8 to 6.0.
Of four taps on seeds 11 and 13, one route was verified already, one after 40 s, and two kept 10 and 14 m, in one case half of it in a passage of under 1 m.

## Gratings, ledges and the side of a hole

The results above left three wrong answers. Each was traced in pictures of 48 buildings, and then in replays of their frames.

| Symptom | Cause | Rule |
|---|---|---|
| Unverified stretches over a drop | The mapped surface closes a grating. Scouts had its pits, which only withheld verification, and `DROP` needed rays under the floor beyond | Three adjacent pixels with a `gap_score` over 100, with level floor on two opposite sides, are a `DROP` |
| A verified pixel over a slit | The corner of a hole showed at the foot of a slab, between rays | A single step of 0.1 m is never verified. On a line of five pixels, the inner rise less the outer one is the step's height, and 0 on stairs and at the foot of a ramp |
| A verified pixel beside a hole, new on this code | A stray return started a column 0.4 m down the hole's side. The rim above it then counted as a wall, which needs no support | A wall must rise above the floor beside it |

- **Wrong guess:** that excluding slits costs every staircase. It costs kerbs and slabs' edges. With the gratings' rule, replays of `field-demo` lost 1 to 2 points of verified floor.
- **Failed: pits alone.** In two runs of `field-demo`, 780 pixels with a high score and a like neighbour had no drop nearby, on stairs and rubble. With level surroundings it was 65.
- **Failed: pits at a wall.** On a sloping deck with a low camera, the wall's foot made 69 false drops, and 5% of the floor red. Beside a wall, rays must now sink too, which left 8.

| At the end of the flight | Seeds 5000 to 5047, before | After, without the rule for walls' feet | **100 new buildings,** from seed 6000 | Those at 70 s |
|---|---|---|---|---|
| Verified pixels | 132,123 | 135,239 | 278,738 | 91,099 |
| Unsafe in any way | 2, and 4 at 70 s | 0 | **0** | **0** |
| Routes; wholly verified | 1,396; 151 | 1,393; 160 | 2,848; 257 | 2,675; 40 |
| With an unsafe verified stretch | 0 | 0 | **0** | **0** |
| An unverified stretch is over a drop; through a surface | 8; 0 | 0; 1 | 3; 1 | 4; 6 |
| It is beside a drop without a warning | 45 | 30 | 47 | 63 |
| Pixels that are only mapped, over a drop | 496 | 226 | 460 | 573 |
| True floor that is verified | 45% | 45% | 43% | 16% |
| False alarms: true floor that is red; black | 0.8%; 0.5% | 1.1%; 0.5% | 0.8%; 0.5% | 1.3%; 0.6% |
| False alarms: warnings with no drop within 1 m; targets without a route | 124; 44 | 221; 47 | 362; 152 | 418; 325 |

The seven routes over a drop were in two buildings, and none had verified floor within 2 m of that point. The share of 45% before these rules is below the earlier 51%; the flights had changed meanwhile.

**Why 80% of `field-demo` is out of reach.** At 100 s of seed 11, the scouts' own columns verify 63% of the floor. Another 16% has its sweeps and fails the margin, on rubble, at rims and along walls, and 19% lacks sweeps.
Summing across scouts would complete half of those, so 73% is the bound without any delay. The tablet gains 0.8 points a second, and had 48%. Once a small site's map has stopped growing, scouts now check a tile every 4 s
instead of 9, and write 5 pixels instead of 10. On that seed, the tablet's lag at 105 s fell from about 12 points to 8, for a fifth more deltas. Three points never arrive, probably from pages that are closed early.

On later code, new seeds gave 48, 46 and 41% a minute after usable, which was at 55, 45 and 45 s, and one of three taps had a verified route. The code before these rules gave 50% (after 55 s) and 47% on the last two,
with usable at 60 and 50 s. So part of the fall is an earlier clock. But seed 11 had 48% at 110 s, against 55 to 57% before, and that was not traced.

## Speed: the goals are missed

The roofline: a frame gives about 33 pixels their 1.5 expected hits, so 17 scouts could verify `field-demo` in 15 s of frames. Half of each frame lies outside the scout's area, and
that evidence is lost, which leaves about 12 pixels a frame. The flights reach 3 to 4, since the last slice or speck of an area takes as long as the rest.

Share at 115 s in a closed loop on an ideal mesh, seed 11 (and 13 from the fourth row on). Runs differ by about 0.02.

| Change | Share |
|---|---|
| The first version of the rules, with the old view planner, which flew at 2 m and so saw no floor within 2.7 m | 0.51 |
| Views planned from the evidence that a frame gives | 0.52 to 0.56 |
| Nearer viewpoints, leaving later, and the lower ratio | 0.64 |
| Taken back: level floor first | 0.66 to 0.68 |
| Rejected: needs outside the scout's area at half weight | 0.48 |
| No gain: areas of 18 m², fewer attempts, shorter timeouts, leaving sooner | 0.63 to 0.66 |

Level floor first gave 64 and 65% in two full runs, but only 13 and 30 of 40 targets had any route, since the stairs stayed half mapped; the verifying scouts often finish them.
On later code, one seed had 39 routes either way, and 60% against 59%. One point was not worth that risk.

**Summing across scouts** was measured by replaying all frames into one store: 0.82 against 0.74 on seed 11, and 0.76 against 0.58 on seed 13, with the old rules; 0.61 against 0.50 with the
first version. It was not built. It puts counts on the air before the map is usable, and a hazard has to reset sums that arrive in any order. It is the largest gain that remains.
The way from a scout to the tablet took 13 s, which is another 10 points. Rims, the strips along walls and rubble, which has true pits, are about a fifth of the floor.

**Stairs need better evidence, not a flight pattern.** With 400 views from random points in a stairwell, only 44% of it was verified, in a strip of one pixel.
The corner of a wall and a riser gives pits; forgiving those gave 49% and a strip of three pixels on one flight, but no whole route, so it was dropped. The rest is false hits and passes where
a flight crosses the border of two bands, or has the next flight beside it: a column takes its first height from a neighbour, and there is one column for each band.

**Exploration that never ends.** After the figures above, the search for narrow ways kept scouts at small frontiers in shafts and outdoors, and two hazard buildings fell to 19 and 36% verified at 130 s.
Now only a room keeps a scout from verifying, unless it searches for doors: 63 and 35%, and 71 and 61% at 190 s. Counting every covered frontier gave 21 and 36%, and waiting for the permit 19 and 35%.
The second building is explored only after 80 s. What this costs real buildings' time until usable is unmeasured.

**Low floor** was no ROS map's free space, which the margin at low ceilings made a false alarm of over 3%. `LOW` now means flat too, and uneven floor under a low ceiling is `CONFINED`.

## Size

`viewer/` lost the plan's own margin, and gained the older floor, overruled regions and moved surface; `model/sampling/` gained the choice of a step's side. A search for unused names found none.
The rules for unverified floor stay, since routes over it are how scouts get sent. So neither package is smaller than before.
