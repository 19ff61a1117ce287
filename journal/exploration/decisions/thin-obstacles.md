# Bars and cables thinner than a pixel

A railing of 20 mm bars destroyed 6 of 10 drones, and none with a sensor of 160 x 120 pixels.

## Why they were missed

At 64 x 48 pixels and 90 degrees, rays are `d / 32` apart, so a frame hits a 15 mm bar with a
probability of `0.48 m / d`. A level camera hits an upright bar with a whole column or not at all.
Three things then added up:

1. The outlier filter wanted two agreeing neighbours, which a slanted cable does not have.
2. A frame from within 2.8 m that missed a bar cleared its voxel.
3. A drone that turns all the time looks ahead once in 2 m. It misses a bar on its course with a
   probability of about 0.43, whatever the map does. Looking ahead in every frame gives about 0.03.

## Options

| Option | Verdict |
|---|---|
| Every single return is an obstacle until a later frame disproves it | Rejected on an estimate. 0.5% outliers put a false obstacle on the path in one frame of three |
| A return counts unless the pixels around it disprove it | **Chosen.** Within 0.3 m of a return, a bar gives 63 times as many others as outliers do, at any range |
| Always look ahead | Rejected. In transit on `field` it cost 7 to 10 s, since openings at the side are found later |
| Look ahead for 40 s after a thin object was seen, and turn before moving | **Chosen.** It costs nothing where there is none |
| Avoid the spot where a drone fell silent | Not built. Its last report is 4 to 14 m old, and no loss was left for it to prevent |

One supporting return was too few: pairs of outliers gave an estimated 0.85 false voxels per frame,
which would also roof the open sky. Two are required to occupy a voxel, and three to mark its block
as one that only a frame from 0.5 m can clear.

## Result

`python -m benchmarks.exploration NAME --seeds 1 ... 8`, 10 drones each, rods of 15 mm:

| Hall | Lost before | Lost after | Explored before, s | After, s |
|---|---|---|---|---|
| `railing` | 72 of 80 | 0 | 121 | 25 |
| `rebar` | 52 of 80 | 0 | 18 | 17 |
| `cables` | 43 of 80 | 0 | 18 | 17 |

The three changes were measured only together.
