# Textures and colour scores

Sensors saw one colour per face, so no score could tell a detailed map from a blurred one. The
textures and the scores were committed before scouts trained appearance in flight.

## One sampler

A face has an image, corner UVs and corner colours, for meshes and generated buildings alike. A
256 x 256 table multiplies the two, which makes glTF's product in linear light one look-up.
Generated materials are four 512 x 512 images of power-law noise, since evaluating several octaves
per pixel would cost many times one bilinear sample. Targets, figures and bay numbers are decals,
found through a 0.5 m grid. Figures are painted and not solid, so that flights stay the same.

A noisy 64 x 48 frame costs 0.41 ms with textures and 0.21 ms without
(`benchmarks/sensor_rendering.py`, on a busy host). A pixel is a point sample. That aliases where a
real camera would blur, but it makes the reference points' colours the true ones at no cost.

## Contrast

PSNR in dB of the true colours, averaged per cell and direction:

| Cell | 1 m | 0.5 m | 0.25 m | 0.125 m | 0.0625 m |
|---|---|---|---|---|---|
| `collapsed_house` | 22.1 | 24.8 | 27.7 | 29.9 | 31.1 |
| `collapsed_fire_station` | 19.0 | 19.9 | 21.1 | 22.8 | 25.0 |
| The TUM desk recording, 565 reference points | 12.1 | 13.7 | 14.3 | 14.7 | 15.1 |
| `demo`, no textures | 23.2 | 24.5 | 31.1 | 37.6 | 42.2 |
| `demo`, at a contrast of 1 | 18.2 | 19.3 | 21.6 | 24.2 | 27.3 |
| `demo`, at 0.72, as shipped | 19.6 | 20.7 | 23.3 | 26.1 | 29.3 |

The generated building gains about as much per level as the house down to 0.125 m, and more than
either mesh at the last level. On the desk, even cells of 0.0625 m gain only 1.4 dB.

## The flat colour

A cell holds about six reference points. Their own mean would fit them about 0.8 dB better than the
cell's true mean (a variance of 5/6), which no map could match. So the scorer casts eight more rays
per point into its cell, from where the point was seen; that also gives the facing direction of an
inconsistently wound mesh. A test compares it with 600,000 independent rays, to 0.2 dB.

Each tile's colour errors are computed once per update. A 5 s sample only selects the closest tile
for each point, in one compiled pass, and only if a tile has changed.

## Targets

Positions are uniform by area, and then rejected unless flat and in the sweep's frames. Taking them
from random pixels would have favoured the routes that every scout flies.

A wrong first version tested flatness with parallel probes from 0.1 m above. Inside a hollow car
they found the deck, and a test that photographs every cell saw a tyre on one target. The probes now
share one origin, so they also meet the car's side.
