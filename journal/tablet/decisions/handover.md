# What the next shift is told: changes since a sortie, the route and the stairs

All figures are simulated, from single runs.

## Changes since a sortie

The tablet listed every change since its first view. After a day, a new hole beside an old one was one box with one time.

| Option | Verdict |
|---|---|
| Compare the views of two times | Would also see slow creep. It needs the earlier views, which a wiped tablet lacks, and is a second detector beside the banner's |
| **Drop the cells that changed earlier, and apply the same rules to the rest** | One detector. It also uses the changes that other tablets found |
| Apply the rules first, and then cut each area by time | Not built: each sortie refines a few cells at every old edge, and each would be listed |

"Since sortie N" begins at the tablet's last record of it, not at the next launch, so it includes what other tablets found while this one was off. No change
proves nothing where nobody looked, so the answer also lists the tiles that were not mapped then, or not observed since.

### Recall

The mission was `incident-demo`'s building, with three flights of 120 s and a collapse before each later one (seed 8). The rules were tuned on it.

| Rule, each with those above | Recall | False, m² of 1,728 |
|---|---|---|
| Before, on the page | 0.57, 0.57 | 0, 12 |
| Before, in `report.json`, which keeps a cell once it has been announced | 0.75, 0.72 | 1, 11 |
| One face of a slab counts, and the rim belongs to a hole | 0.99, 0.89 | 7, 37 |
| Both faces have the time of the first | 0.99, 0.88 | 7, 19 |
| **A face must be level: 2 x 2 cells of one layer** | 0.99, 0.84 | 0, 10 |

- **A whole panel of 13 m² was never announced.** Scouts had seen through its top face, but none had looked from below. The rule against surface that only moves to the next layer
  hid it. The two cases differ: there the neighbouring cell is newly occupied, here it is old. Eight runs without a collapse had no such area of even 1 m².
- **The outline was smaller than the hole.** A cell stays occupied while any surface is left in it. The rim now belongs to the change, though not to its area. I did not measure these two apart.
- Without the last rule, a wall that moved by one column of cells counted. What is still missed is mostly cars that fell with their panel, of which the map has only a shell.
- The false area of the last sortie is the first collapse's rest, which the second sortie had not seen.

## Stairs

The PDF drew stairs, ramps and rubble alike. I expected to find treads, but the model has none: a section through a flight is as smooth as that through a hanging slab of the same pitch.
So only the shape is left. On one `field` (seed 3201; 44 true flights, each of which can be on two plans), with rays on the true building as the judge:

| Rule | With treads | Without |
|---|---|---|
| Planar, 22 to 45°, up to 1.8 m wide, and not continued sideways | 33, of which one was a car that the first judge passed | 8: windscreens, sides of heaps, a slab |
| **Planar, 22 to 45°, up to 1.8 m wide, from the floor's level, beside a wall** | 28 | 1 |
| The same, with unknown space as a wall | 28 | 8 |

On a seed that the rule was not tuned on (3301), it marked 21 flights with treads and 1 without.

A false flight is worse than a missed one, which stays a slope. The legend says "shaped like stairs", and routes do not use the symbol. `benchmarks.viewer_accuracy` counts both.

## The narrow route that was longer

A trial had found a route for 0.5 m that took 73 m beside a drop, where that for 1 m took 44 m by the stairs. Of 70 pairs on today's map, none was longer beside a drop for the narrower body.
Eight were over 30% longer, by up to 6 m. The narrower body fits on more of the verified floor, for which it makes detours.
