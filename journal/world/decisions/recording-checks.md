# Checking recordings, and reading bags

## Problem

At 84237d2 a recording was believed as it was. Millimetre depth, a y-down world, one stray pixel in
3.84 million and a yaw drift of 1 degree a second each gave a wrong map that scored as usable, since
the reference is made from the same frames. Only `inspect` compared frames, and only consecutive ones.

The checks were tried on the desk recording and on flights rendered in the generated garage, a duplex,
a tunnel and a collapsed fire station, each in 16 forms. The thresholds were chosen on these same
inputs. The desk is the only real sensor among them, and every bag was written by the tests' writer.

## Depth unit and pose convention

A plausible median depth cannot separate 1000 from 5000 units per metre, but parallax can. Each
hypothesis projects 48 frames into others about 0.3 m away. Two hypotheses are compared only on the
points that both can compare, since a wrong scale also changes the overlap.

- All five inputs gave the right result for 1000 and 4000 units, scalar-first quaternions,
  world-to-camera poses and OpenGL axes. An unusual 2000 was estimated as 1950 to 2061, and refused.
- **Failed:** with drifting orientations the garage's 5000 was inferred as 1000. Drift exceeded
  parallax, so ignoring the translation was best. A scale must now beat the hypothesis of no
  translation by a quarter. That refused a drifting room which is otherwise usable, so pairs from
  before the camera turns away are tried second.

## Lost tracking and drift

Two frames conflict where one sees through the other's surface, which occlusion cannot cause.
Upper quartile of the conflicting share over views of the same place, clean and with 1 degree a second
of integrated yaw drift:

| Test | Desk | Garage | Duplex | Tunnel | Fire station |
|---|---|---|---|---|---|
| Nearest pixel, 0.15 m | 0.035, 0.064 | 0.067, 0.21 | 0.035, 0.38 | 0.053, 0.48 | 0.10, 0.27 |
| **Minimum of 3 x 3 pixels, 0.10 m** | 0.034, 0.085 | 0.000, 0.12 | 0.005, 0.19 | 0.006, 0.37 | 0.000, 0.04 |

No threshold separates the first row. In the second, 0.06 misses only the fire station, where 32
drifted frames had already been skipped as lost, with a warning.

The sequence is split at conflicts, jumps and pairs without overlap, and each segment is tested against
those already kept. **Failed:** not splitting at pairs without overlap missed a displacement of 1 m in
three of five inputs. Known weaknesses: in the self-similar tunnel a shift of 5 m agrees with the rest,
so kept jumps get a warning; in the fire station 47 frames were skipped for 30 displaced ones, and 2
clean frames very close to a surface.

## Floors and bounds

The floor was the lowest point. Now speckles and small isolated clusters do not count for the bounds,
and floors are peaks of upward-facing area with cameras above them. The largest peak of an office is
its desks, so a lower peak replaced it if it had a quarter of the area. That failed twice: desks repeated
190 times became the floor, and reflections in every frame put it at -0.85 m. The lower peak now counts
if it is large or as widespread, unless it is a reflection. Lying beneath the upper peak does not show
that (76% of the desk's floor does, and 60% of the reflections); being seen through it does (30%, 92%).

## Time and memory

A bag has no cheap random access, and its reader cannot cross a fork. Each image is therefore decoded
once, and a scout's frame and a depth preview go to a temporary file. The points for precision come
from the previews, which can only lower it. Held-out frames keep their full resolution but lose their
speckles. The desk's recall went from 0.933 to 0.943; the shares of that filter, of interpolated poses
and of the shifted grid were not isolated, so this is no gain of the model.

The desk repeated at 640 x 480 over a growing area, one run each on an overloaded machine:

| Frames | Wall time | CPU time | Peak memory |
|---|---|---|---|
| 608 | 19.9 s | 30 s | 336 MB |
| 6,080 | 186 s | 265 s | 456 MB |

That is 31 to 33 ms a frame, against 66 ms for 84237d2 at the same time.
