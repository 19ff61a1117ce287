# A recording's axes and units are declared, and geometry only vetoes

## Problem

The up axis came from image rows, the turn axis, headroom, a near floor and a steady height: 397 lines. Each fix added a clue, and
28 of 540 seeded flights were [still mapped on their side](../bugs/rolled-camera-without-turns-on-its-side.md). A leaning room
around a ground robot was levelled, because its file equals that of a tilted world. A missing mount was assumed, with a warning.

## Decision

The value is the key's, or the format's. The frames never select another one. They can refuse the format's, and the refusal prints
all needed keys at once: reading continues with each likely value, so the images are decoded only once.

| Option for the TUM layout | Outcome |
|---|---|
| Always require `up_axis` | Not built: the benchmark's own recordings have z up, and would need a key that says nothing new |
| z unless the camera is visibly not upright | Not built: a rolled camera that walks straight in a y-up world equals an upright one with z up. That was the old misreading |
| **z only if the camera is upright or looks down, and turns about z by 60 degrees** | On the 540 flights: 44 right, 496 refused, 0 wrong; before, 168, 344 and 28. Only a quarter of them turn, and a third have z up |

ROS prescribes z, so for a bag either sign suffices: an upright camera, or a small turn about z. The test of a level body frame is gone.
A bag that breaks REP 103 and whose camera is also rolled to match equals a valid one.

Levelling needs the new key `up_direction`. Without it, visual SLAM's worlds, which are as tilted as their first camera, could not be
read at all. The estimate of the floor's normal stays, for the hint only.

- **Wrong guess:** that a tilt of 1 degree, shared by floor and camera, deserves a warning. The real desk shows 2 degrees under motion
  capture. The floor must also rise by 0.3 m across the site.
- **Wrong guess:** that the camera's vertical always reveals a tilted world. A first camera that looks down and never turns is level in its
  own world. With -y up, the hint is therefore always printed.

Scalar-first quaternions, world-to-camera poses and the camera's axes are still recognized. They are no guess about the site: under the
wrong one, the frames do not agree.

## Fits of the mount and the clock

A fitted or missing value is refused if the marginal sensitivity of one parameter, from the inverse Hessian, is too low.

| Motion | Least sensitivity (relative error per unit) | Outcome |
|---|---|---|
| Swaying flight, mount | 0.017 to 0.022 per metre | Fitted |
| Lap in a plane, height | 0.001, the damping's floor | Refused |
| Straight line, roll | 0.001 | Refused |
| Varying motion, offset | 0.04 to 0.21 per second | Fitted |
| Steady straight flight, two clocks | 0.001 | Refused |

The limits are 0.003 per metre and per second, and 0.01 per radian.

**Not taken:** refusing whenever an unconvincing offset fits better than the declared one. On correct files with noise such offsets gain up
to 19%, and on yaw drift 42%. The file's own clock is a declaration, so it stays.

## Stored runs

A plan's `site_rotation` gives back `up_axis` and `up_direction` without a search. For the other keys, a stored run continues with
the likely values, which are what earlier releases assumed. The building's digest, or else the grid and the stations, checks the result.

**Wrong guess:** that the likely values could be passed back as keys. A mount that goes through Euler angles changes by 1e-16, which changed
single-precision points near z = 0, and with them the digest of a run of the previous release. That release's runs of the desk, a SLAM world, a tilted world
and a planar bag without tf all give their digests now.

## Size

`world/recording/` went from 4,142 to 4,224 lines, so it is not smaller. Finding the axis fell from 397 to 137 lines, and 33 lines of migration moved out.
But five kinds of input that were misread needed code that had no predecessor: the robot's mask (95 lines, and 25 to apply it), clock steps (83), cameras that share a
topic, and mirrored poses. The largest parts left are the fit of mount and clock and the tf tree, 850 lines together, and both are documented features.
