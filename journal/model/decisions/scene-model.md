# The scene model: a directional field

## Problem

The first design was one signed distance field per tile, on a hash grid whose finest level is
0.25 m. Slabs and walls are 0.2 to 0.3 m thick, and real meshes have single-skin decks and walls.
Seen from both sides, such a surface may have no grid vertex inside it: the two observations average
to a positive value and the surface disappears.

## Options

`experiments/signed_distance_field.py` gives the single field every advantage (dense 0.25 m grid,
no collisions, no quantization, central fusion). It is a classical fusion, not a trained hash grid.
Precision / recall at 0.15 m on the worst floor; a usable map needs 0.90 for both.

| Building | Single field, truncation 0.3 m | Truncation 0.18 m | Directional field, federated GEOMETRY views |
|---|---|---|---|
| `demo`, seed 2 | 0.969 / 0.962 | 0.997 / 0.891 | 0.999 / 0.999 |
| Fire station | 0.964 / 0.929 | 0.984 / 0.939 | 0.995 / 0.991 |
| Duplex | 0.945 / 0.927 | 0.979 / 0.926 | 0.998 / 0.995 |
| Collapsed house | 0.895 / 0.810 | 0.975 / 0.866 | 0.997 / 0.994 |

The directional field keeps one distance per facing direction (six of them), so opposite sides never
meet, and a flat surface needs one value a cell instead of two layers of vertices. Its price is the
mesh: directions are not stitched, so edges can overlap or gape by a few centimetres, and rubble
looks like plates.

Considered and not built:

- **Two fields,** split by the sign of the normal. They still need a 0.25 m mask to end a face.
- **Colliding hash slots.** About 900 patches would share the fine level's entries, and the merge of
  one surface would move another. Storing keys costs 2 kB a tile and removes the coupling.
- **A level coarser than a cell.** A scout that saw half of a block would move the other half.
- **Gradient descent through the MLP on the drone.** Entries are independent, so least squares has a
  closed form that costs 0.5 million operations with coding. One forward pass of the decoder over a
  tile costs about 6 million. The MLP therefore runs only where a view is turned into a surface.

## The redundancy filter

Fetches and deltas per tile in the 30 s from mission time 180 s on `demo`, two minutes after the
sweep, when nearly nothing is left to see:

| Step | Fetches | Deltas | GEOMETRY view |
|---|---|---|---|
| Drop single samples near mapped patches | 1.08 | 0.53 | 84 B |
| Judge each patch by its mean instead | 1.08 | 0.94 | 85 B |
| Doubt isolated patches at tile borders; widen the tolerance to 0.13 m | 0.48 | 0.31 | 77 B |
| Border patches need weight; samples without a normal count 0.4 | 0.31 | 0.16 | 76 B |
| Keep a sliver whose far side was seen too; threshold 0.15 m2; retrained weights | 0.22 | 0.13 | 65 B |

The first guess, that filtering single samples selects outliers, gained nothing by itself. Listing
the late "new" patches showed that half lay within 0.1 m of a tile border, where the filter cannot
see the neighbour, and a third came from depth edges. The stricter filter then left pinholes in
floors, which only a picture showed; the last step closed them, and regular masks code better.

Samples on a mapped patch are redundant, so the first writer's estimate stays. Refining it would gain
little: central training on all frames is only 0.003 higher in F-score at 0.10 m.

## Bugs

- **Holes of 0.5 m closed** (open share 0.948 on six floors of `pollard`). Plane fitting moved samples
  of a hole's far wall along their ray onto the floor's plane. Limiting the correction to 0.8 sigma
  gave 0.978, and 0.971 on a second seed. A limit of 0.3 gave 0.970 and cost precision with a noisy
  sensor. Not letting spilled patches vouch for each other gave 0.956 by itself; a rule against
  overhangs gave nothing and was removed. About half of the 0.5 m holes still close: each of
  their four patches touches two edges, so one noisy sample fills it for good. That makes `demo` unusable on
  2 of 24 seeds (101 and 122). A fix needs evidence against a patch, which deltas do not carry.
- **False free cells** reached 0.7% on the sample garage (the limit is 1%): four crossed octants can
  all lie on one side of a wall that no ray hit. Requiring all six halves gave 0.04%, and lowered the
  tunnel's free recall from 0.89 to 0.85. The wrong guess was walls just beyond the range: a margin
  there left 0.6% and cost three points of free recall.
- **A surface on a cell face** split into two layers by noise. Sites are biased 5 cm into the solid,
  and deltas and views join adjacent layers.

## Limits found

With 5% depth noise and 0.1 m pose noise the map is not usable (detail precision 0.75; 0.83
before the fix for small holes): nothing removes a wrong patch once it is merged.
Carving by free space is the next step.
