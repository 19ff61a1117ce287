# The person detector

## The problem

A thermal image of 32 x 24 pixels with a level camera sees the floor from 2 to 6 m. A lying figure of 0.75 m² fills 11 pixels at 3 m and 4.5 at 4 m, and a third of that under debris. A limb
never fills a whole pixel, so it reads as a mix with the floor: a tenth of the views of a figure peak under 22 °C. Half of the decoys have a body's temperature. A false candidate counts for ever, and
about six drones pass each object, so one wrong pass decides. The limit on `field` is 6 false candidates for 12 warm and 12 hot decoys.

## The simulated sensor

The figures stay the flat decals that generated buildings already had, so that the sensor changes no geometry, flight or reference. That is harder than a real body, which has relief and shows more
pixels to a level camera. Debris hides up to two thirds in both images, and dust takes up to 70% of the clothes' colour. Ambient temperature steps by up to 4.8 K between faces, so that painted lines and
blocks of rubble are clutter. The decoys are bonnets, pipes and puddles, all of about a person's area. The same author wrote the sensor and the detector, so the figures show that the design is sound,
and not how it does on real images.

## Method

`python -m benchmarks.person_detection RUN --layouts ...` replays a `field` run's logged flights over new figures, without a radio. The tuning set was eight layouts on seed 3201: 192 figures.
It renders only 2% of the frames that face no warm object, so it undercounts clutter. Whole missions count all of it.

## What was tried

| Design | Found | False, for 24 figures | Why |
|---|---|---|---|
| Contrast against a morphological opening | | 2 regions in every frame | Every object's edge has contrast |
| Contrast within the pixel's own plane, from 3.5 K | | 0.44 regions a frame | Painted lines |
| The same from 5 K, temperature alone | 100% | 26 | All warm decoys, and clutter |
| Level and planar surroundings | 100% | 17 | Pipes on walls, and half of the bonnets, go |
| An outline in colour | 99% | 8.5 | Puddles are only darker |
| A product of all cues, over one pass, from 0.5 | 97.4% | 2.4 | |

Each cue's own gain, at that last design. "Within 14 s" leaves 6 s for the radio.

| Without | Found | Within 14 s | False |
|---|---|---|---|
| Nothing | 97.4% | 92.7% | 2.4 |
| The replicas' frames | 97.4% | 85.4% | 2.1 |
| Colour | 100% | 98.4% | 10.4 |
| The outline | 99.5% | 96.9% | 4.1 |
| Several colours | 97.9% | 95.3% | 4.0 |
| A level surface | 97.4% | 92.7% | 3.9 |
| A least number of pixels | 97.4% | 92.7% | 3.8 |
| The limit of 39 °C | 97.4% | 92.7% | 3.4 |
| The aspect ratio | 97.9% | 93.8% | 3.1 |
| Planar surroundings | 97.4% | 93.8% | 2.6 |
| Contrast as a substitute for 25.5 °C | 96.9% | 89.6% | 2.1 |
| The limits on area and length | 97.4% | 93% | 2.5 |

Replicas fly ahead, and were the first to see one figure in nine. So they run the detector too. The limits on size gain nothing here, and stay for warm walls and engines.

The threshold trades little: 0.2, 0.35, 0.5 and 0.65 gave 99.0, 99.0, 97.4 and 97.4% with 4.9, 3.2, 2.4 and 1.8 false. A missed person costs more than a false one, so it is 0.35.

## A wrong guess: the simulator's figures are enough

The detector above met the targets, and missed a solid person who sat on a block or lay beside rubble. It measured relief against one plane of the surroundings, and rubble has none. No scenario would
have shown that, so the benchmark also flies once at 200 solid people in four postures among random boxes. The cue is now the share of neighbouring pixels whose own planes pass through the region.

| Solid if that share is under | Lying across, along | Sitting, standing | False on `field` |
|---|---|---|---|
| No such cue | 23%, 15% | 23%, 0% | 3.8 |
| 0.1 to 0.2 | 73%, 93% | 100%, 95% | 6.2 |
| 0.15 to 0.3 | 98%, 97% | 100%, 100% | 8.4 |
| The same, with 6 to 18 pixels and a height of 7 to 16 cm | 97%, 93% | 100%, 100% | 4.1 |

These rows have a threshold of 0.3. A bonnet at a grazing angle is one row of pixels with a drop on both sides, which looks solid. On 200 new scenes, the final values find 94, 88, 100 and 100%.

## A wrong answer: plain shading

A tester found no figure listed in a building without textures, while its floor counted as searched. Any colour in the frame had switched the colour cues on, and those figures are visible only
in heat, as a person in the dark is. A missing outline now counts against a patch only if the image has texture, and floor within 0.9 m of any warm region is not searched by that frame.

## The roofline

On the tuning flights, 97% of the figures fill four pixels in some frame, and the worst fills 2.9. So the flight limits recall as much as the detector does: scouts explore for geometry, which they see
from 6 m, and nothing sends them to unsearched floor. The detector takes 0.6 Mflop a frame, about 1% of the chip. Its wait for the end of a pass is 1.5 s in the median, and is most of the delay.

## Not tried

- A learned classifier. Trained on flat figures, it would learn that people have no relief.
- Summing weak views across drones. That needs reports under the threshold on the air.
- Flights to unsearched floor, which is about 5% after `field`'s exploration.
