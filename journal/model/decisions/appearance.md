# Trained appearance

## Problem

Colour had one value per 0.5 m. On textured `demo` that scores 20.0 dB and reads 1 target of 9.
`pollard` has 108,000 m², and its tablet can receive 2 to 3 MB between a usable map and 450 s, so a
view may take about 20 bytes per m²: 40 bits for the 64 texels of a site.

All figures are single runs. Bytes are per m² of surface.

## Choices

- **Three contrasts per square, not a bilinear pyramid.** An overcomplete pyramid has many equally
  good solutions, so two scouts' features need not average to anything. With as many features as
  texels the solution is unique, each level can have its own evidence, and a few preconditioned
  steps converge. The pyramid was not built.
- **Absolute features, not residuals.** A residual needs the whole view as its base. A base of
  evidence alone is enough to decide what to send, and scouts can train before they read.
- **A sparse table with stored keys.** Colliding features would let one scout change surface that it
  never saw.

## Training

On a building painted with photographs, at step 4. From the third row on, each differs from the
second in one thing:

| Change | PSNR, dB | View bytes |
|---|---|---|
| No network, no momentum | 22.00 | 18.3 |
| Momentum 0.4 (kept) | 22.26 | 20.5 |
| Three steps instead of five down to 0.125 m | 22.27 | 20.8 |
| Network pretrained on one scout's texels against its own | 22.11 | 17.7 |
| On all scouts' texels against those | 22.20 | 18.4 |
| On one scout's texels against all scouts' (kept) | 22.39 | 20.8 |

## Real meshes

The first version gained 0.1 dB over the sites' colours on the house. A third of the error came from
the 13% of the points whose nearest map face is perpendicular to the true one. Each row is compared
with the last row in bold above it:

| Change | House | Fire station |
|---|---|---|
| **First version** | 23.20 | 20.55 |
| Samples also colour perpendicular faces nearby | 23.57 | 20.63 |
| The highest confidence needs a look at the whole block | 23.44 | 20.57 |
| A texel holds 4 samples instead of 12 | 23.59 | 20.65 |
| Twice the gradient steps (not kept) | 23.42 | 20.64 |
| A weaker prior (not kept) | 22.77 | 20.53 |
| **The three kept changes** | 24.04 | 20.75 |
| Saturating texel weights in the loss | 24.45 | 20.80 |
| Filling unseen texels from their parents (no gain on top of that) | 24.27 | 20.76 |

So these meshes set constants, though no weights. Both still miss flat colour plus 1.5 dB (26.4 and
21.5). The features are not the cause: near-lossless JPEG of the same texels scores 24.8 on the
house. The loss is in projecting samples onto the sites. The mean of the 12 nearest samples in 3D,
taken at the map's surface, scores 27.0 and 22.2, and that of the 40 nearest 26.0 and 21.0. The next
thing to try is keeping samples in 3D until the base's geometry is known. On the desk even that
gives only 13.9 against a flat 13.6, since poses and exposure differ between frames.

## Does the network earn its cost?

Not against a linear decoder. The same network without saturation, pretrained alike
(`is_linear`), is 0.02 to 0.15 dB better at equal bytes on all three buildings. With an earlier
optimizer the network saved 6% of the bytes against the linear decoder and 8% against none. Sample
noise dominates what a decoder could predict. The saving over image codecs therefore comes from
elsewhere: the weighted fit, the dead zone and the learned entropy model were not measured apart.

## Untextured buildings

Their edges alone drew 20 bytes of deltas, for 3.3 dB. Now a tile with many exactly flat blocks
trains only high-contrast markings, which leaves 0.5 bytes.

## The radio

- Scouts are not the limit. On `pollard` their writes peak at 60 a second, and most are done by 280 s.
- The tablet paused refinements while geometry took 3% of its bit rate. Patrols keep it about
  there, and the map was not detailed at 430 s: 19.7 dB and 73% of the targets. The limit is now 6%,
  and appearance inside a geometry view does not count.
- With a window of 2 s per radio, idle-class views on `demo` waited past their timeout, 149 times,
  and were sent again whole. The window is now small.
- A relay that is 40% busy gives idle traffic 2% of its radio. On `pollard`, 70 s after refinements
  began, two floors were complete and the eight upper ones had about 25 tiles each, with the
  tablet's radio half idle. Without a shared channel, refinements now travel in the feed's class,
  below geometry.

| Seconds until usable, detailed | Untextured | Idle class | Feed's class |
|---|---|---|---|
| `demo`, seed 1 | 60 | 65, 195 | 60, 105 |
| `demo`, seed 2 | 50 | 50, 240 | 55, 125 |
| `pollard` cut to 8 floors of 32 x 32 m and 48 drones | 125 | 125, 210 | 130, 180 |

The full `pollard` was not flown again after these changes. The cut one uses 2.1 MB of parameters
for 512 tiles.
