# Signs, people and colour were missing even from a drained run

**Found by** measurements of large missions: `field` had 67% of its targets legible at 620 s, and another mission drained with 74%.

## Causes

We traced every target through the scouts of `field`, seed 1206, for 223 s. Exploring scouts hold the geometry of the floors that they
pass, and by 180 s half of them had no memory left for any appearance.

1. Voxels were dropped untrained, with 45% of the samples of targets. Trained markings were dropped 340 times, and acknowledged 78 times.
2. A tile's markings needed the evidence of one well-seen block to be written. A sign on a tile's border, or seen from afar, had less.
   The scout still counted as drained.
3. A delta had to save 800 bits, which one block at a coarse step does not.
4. Blocks whose surface the base lacked were discarded. After one write, a less well seen marking in that tile was never due.
5. Plain colour travelled only in idle air time, which a busy relay never has.

## Fix

Short of memory, a scout projects a tile's voxels and keeps the blocks of high contrast, and strips trained tiles to their unsent
markings. Up to 60 kB of those outlast its caches. Every newly trained marking is worth a read, and a write unless the map has seen it
well. One without surface waits for the tile's next version. Once the map has stopped growing, plain colour travels like other views.

| Option | Verdict |
|---|---|
| Evict all caches before any appearance, which was the first guess | Not built. The caches include the frames that find holes, and they were being evicted already |
| Train voxels at once instead of dropping them | Not built: a tile takes about 0.2 s, inside the handling of a frame |
| Write the geometry of passed floors sooner | Not built: it would load the radios while they carry new surface |

## Result and cost

Twelve drones with 1.6 MB on two floors of 48 m drained with 4 of 12 targets legible before, and with 10 after.
`field`, seed 1206, was usable at 215 s and legible at 325 s, with a clean audit. At 620 s it had 112 of 120 targets. Five of the others
lacked one cell, and three had been seen in under 300 samples.

| `field-demo`, seeds 9101 and 9102 | Usable, s | Legible, s | Detailed, s | Sent, MB |
|---|---|---|---|---|
| Before | 55, 55 | 90, 65 | 155, 155 | 7.5, 7.5 |
| After, with the fixes for new holes and unrelated changes | 60, 45 | 80, 170 | 160, 170 | 7.4, 8.0 |

**Open.** `field`'s colour was still 16.7 dB at 620 s, and only 57% of its tiles had any. Its feed carries geometry first, and those
batches kept timing out. Most textures are still dropped for memory.

Evicting cached views before bulk appearance was tried later, with three scouts of 1.15 MB on a textured floor of 40 m. Training needs
those views to find the surface, so nothing was gained, and the order stays.

| Evicted before bulk appearance | Colour, dB | Base reads, kB |
|---|---|---|
| Nothing | 18.14 | 44 |
| Views above 80 kB | 18.17 | 46 |
| All views that are out of sight | 17.90 | 40 |

`tests/nodes/feed/test_color_delay.py` shows the delay as an expected failure. Bulk waits until the map stops growing, so at 10 kbit/s no tile
had a texture after 600 s, against 64 of 100 at 250 kbit/s. No fix was tried: it would take the air from geometry.

**Tests.** `tests/nodes/scout/test_markings.py` and `tests/model/appearance/test_markings.py`.
