# The decoder: making the MLP earn its cost

## Problem

A view gives each 0.25 m patch a distance quantized to 9.4 cm. Drawn as they are, patches form
stairs on slopes and overshoot every edge by up to 0.25 m.

## Design

The MLP sees a patch's neighbourhood: the distances of twelve neighbours, perpendicular faces, free
cells and colours. It predicts an offset, two slopes, four trims and a colour change. Its targets are
measured on the true mesh with 25 rays a patch, on views that the real pipeline produced from noisy
frames, so it learns to undo that pipeline's errors. Zero weights give the plain sum of levels.

## Gain by itself

`benchmarks/model_quality.py` with and without `--no-decoder`, on the same GEOMETRY views:

| Scenario | Detail precision, plain | With the MLP | F-score at 0.10 m, plain | With the MLP |
|---|---|---|---|---|
| `demo --seed 2` | 0.982 | 0.998 | 0.981 | 0.990 |
| Three times the depth noise, 0.05 m pose noise | 0.909 | 0.974 | 0.919 | 0.944 |
| Fire station | 0.983 | 0.994 | 0.954 | 0.973 |
| Tunnel | 0.960 | 0.990 | 0.927 | 0.947 |

It removes 65% to 90% of the wrong detail surface, and costs up to 0.003 of recall. On `demo` a
GEOMETRY view with the MLP (62 B) scores higher than a FULL view without it (129 B, 0.988).

For colour it does not earn much: +0.2 dB on `demo`, none on the tunnel, -0.4 dB on the fire station.

## Bugs

- **A colour bias.** The network had learned the generator's palette and shifted uniform colours: the
  tunnel fell from 42.1 to 33.9 dB. A decoded colour now stays between the site's own and its
  neighbours', which cost 0.3 dB on generated buildings.
- **Gaps at concave corners,** where the filter drops the slivers of both faces. An open edge now
  extends to the perpendicular face. Some gaps remain.
- **Slits between tiles.** Each tile is decoded alone, so distances differ at a border. Surfaces
  overlap by 3 cm, which hides the step except at grazing angles.
