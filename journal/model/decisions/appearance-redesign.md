# Markings first, bulk last, and samples in 3D

## Problem

`field` was never detailed: at 500 s it read 8 to 12% of its targets, and its colour was worse than
flat. Scouts wrote appearance whenever they themselves found no new surface, so the lower floors'
colour competed with the upper floors' geometry, and every tile was written two to four times.

dB are over flat colour, and bytes are payload per m². All figures are single runs.

## Prototypes, on the planned sweep of `field` with no radio

These were scored before reference points without surface counted as grey, which takes 0.6 dB from
the house and 0.4 dB from the fire station.

| Policy | dB; targets read | Deltas; views |
|---|---|---|
| As released, step 6 | +1.9; 97% | 15.5; 9.8 |
| Blocks of high contrast only, from any scout with twice the map's evidence | -0.6; 94% | 0.24; 0.16 |
| Then one write per tile by the scout with most evidence, and a restoration network | +1.6; 94% | 7.4; 6.4 |
| And samples in 3D, projected onto the closest face, step 8 | +1.6; 97% | 5.6; 4.4 |

What failed there: the first scout writing a block for good (56 to 78% of the targets), ordering by
gain per bit (75% at 1 B), step 12 (at most +1.1 dB), voxels of 12.5 cm (-1 dB), a larger entropy
model (3 to 6% fewer bytes). On the house, the best scout per block gave +0.5 dB, evidence per patch
+1.4 dB, and scouts that correct the full view in turn +1.5 dB for ten times the traffic.

## Who says that geometry is done

| Option | Verdict |
|---|---|
| Each scout, from its own discoveries | The released rule. A scout in transit finds nothing, and writes at the worst time |
| Each relay, from its own load | Not built. A write on the ground floor loads replicas and relays that it cannot hear |
| Offers to the shard's leader, which grants the best | Not built. It elects exactly, but an offer that describes a partial view costs a fifth of a read, and leaders need a table |
| **The tablet, once no floor grows** | No traffic before then, and one message per relay every 6 s after |

There is no election. All scouts start at the same time, go through their tiles from the best seen
down at one pace, and find most later tiles written. That gives 1.2 writes a tile on `field-demo` at
step 7, for 12 reads; skipping tiles below 15 well-seen blocks left 7 reads and the same PSNR.

## With the radio

Six floors of 32 x 32 m with 30 drones have the tiles per replica of `field`.

| Finding | Change | Result |
|---|---|---|
| The scout's other data left 300 kB, and voxels were trained only at 420 kB. From 80 s on, nearly all were dropped untrained | The size at which they are trained follows the room | 61% of the targets at 330 s before; detailed at 370 and 395 s after |
| As idle traffic, bulk stopped at relays that were 55% busy: a third of the tiles in 160 s, on 12 floors | Writes share the backlog's class, and views the feed's | Included above |
| At step 3, a quarter of the sites were still unwritten at 420 s | The step follows the floors' tiles per replica | Step 6 |
| Two writes at a time per scout kept 8 s of bulk in the queues | One at a time, then a pause as long as it took | Detailed at 335 s, with 16 MB sent instead of 25 |

Voxels of 140 kB cost 0.1 dB against 420 kB, and 70 kB 0.2 dB. Dropping samples beyond 4.5 m to make
room lost 0.1 dB at any size, and beyond 3.3 m a fifth of the targets.

## Projection and training

House and fire station at step 2 after their first sweep, and 130 s of an exploring `field-demo` at
step 7. Flat colour is 24.92, 20.02 and 20.49 dB.

| Change | House | Fire station | `field-demo`; views, deltas |
|---|---|---|---|
| As released (the mean of steps 6 and 8) | 23.93 | 20.57 | 21.98; 8.4, 15.2 |
| Voxels onto the closest faces, trained as before | 23.71 | 20.46 | 21.89; 8.6, 12.3 |
| Equal weights in place of the footprint's | 24.17 | 20.66 | 21.93; 8.2, 11.5 |
| A smooth image as the target, in place of a prior on the features | 24.52 | 20.72 | 21.81; 6.6, 8.9 |
| Less smoothing; weights that halve at a footprint of five texels | 24.64 | 20.76 | 21.88; 6.9, 9.3 |
| The restoration network | 24.62 | 20.77 | about +0.2 |

The guess that the projection alone would do was wrong: by itself it lost 0.2 dB. The gain came from
regularizing the image, which needs texels that are not already blurred by a wrong face. Equal weights
are best for PSNR, but then a glimpse from 4 m claims evidence for the finest level.

These changed the house by less than 0.1 dB: twice the descent steps, the FULL view's geometry, no
minimum size of a write, and unlimited memory for voxels. Positions within a voxel, which the prototype
used, were not built.

What remains is the merge. Central training gives 25.37 and 21.20 dB. A scout that saw one corner of a
block extrapolates the rest, and a block has one weight. Evidence per patch needs a new format for
deltas, views and states, beside the released one.

## Restoration

The prototype's six convolutions (63,000 parameters a texel) gained 0.56 dB on `field` and 0.06 to 0.25
dB on the meshes, and would take about 30 ms a view. The shipped network runs once per patch on a window
of 10 x 10 texels: 72,000 parameters, and no library but NumPy. It was trained on 40 generated
buildings, half of them painted with photographs, and gains 0.44 dB on their texels. On the meshes it
gains nothing: their error is at edges and clutter, of which those buildings have little.

## Creases

| Extraction | Rays through the map: `field-demo`, house, fire station | Rays stopped early |
|---|---|---|
| Before | 1.46, 3.00, 4.53% | 0.82, 6.68, 1.51% |
| Faces overlap by 6 cm at concave creases | 1.22, 2.69, 4.34% | 0.84, 6.85, 1.58% |
| Also at convex edges of walls (not kept) | 1.19, 2.60, 4.28% | 0.85, 6.90, 1.60% |
| And all open edges of walls grow by 2.5 cm (not kept) | 0.95, 1.89, 3.52% | 1.24, 9.16, 2.12% |

Within 15 cm of a well-seen crease, rays that slip through fell from 4.5% to under 1%. The other rays
pass at silhouettes and through patches that no scout saw, which the map does not invent.

## Against central training and AVIF

`python benchmarks/appearance_quality.py SCENARIO` measures the first sweep with no radio, against
central training and image codecs. No row was used for pretraining, but all of them for tuning.

| Scenario, step | True flat colour | Scouts | Central | Views, deltas per m² | AVIF at equal PSNR |
|---|---|---|---|---|---|
| Textured `demo`, 6 | 20.7 dB | 23.0 dB | 23.2 dB | 9, 12 B | 16 B |
| Textured `demo`, 2 | 20.7 dB | 24.1 dB | 24.3 dB | 34, 48 B | 52 B |
| Fire station, 2 | 20.0 dB | 20.8 dB | 21.2 dB | 39, 62 B | 25 B |
| House, 2 | 24.9 dB | 24.6 dB | 25.4 dB | 23, 47 B | 13 B |
| Desk, 2 | 13.5 dB | 12.7 dB | 12.7 dB | 14, 28 B (nominal) | |

AVIF codes the texels of all scouts together. Reference points without surface count as grey.

## The resulting pipeline

A site's texels form a *block*, with features at four levels: down to 0.25 m for chroma and 0.0625 m for luma.

1. A scout averages colours in voxels. When a tile leaves its sight, it projects them onto the surface and trains the
   features by gradient descent through a small frozen network.
2. It sends only the blocks whose error reduction pays for their bits.
3. Replicas take the evidence-weighted mean. Retracted surface loses its appearance.
4. The tablet sharpens edges and fills gaps with a second network.

| Blocks | Are written |
|---|---|
| In the operator's region | At once |
| *Markings*: high contrast, as on signs and people | After their tile's geometry |
| *Bulk*: all others | Once the tablet announces that the map has stopped growing, so they cannot delay geometry |

The quantizer step grows with the site, so that the tablet can receive all of it in a few minutes.
