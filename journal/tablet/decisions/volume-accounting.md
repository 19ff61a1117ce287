# Progress accounts for the whole search box

## The problem

The [first estimate](floor-completeness.md) inferred the building's outline, and counted unknown space only inside it. Each counterexample
added a rule: finished sides, doors, wings, roof decks, ramps. At 489 lines and 20 constants it was still wrong in ordinary missions:

- A swarm of 8 drones mapped one of the sample duplex's two flats. At a true recall of 0.47 and 0.51, its floors read 99% (Complete) and 97%.
- A floor was Complete from 97.5%, which on 64 m floors leaves 100 m².
- Closed voids under 30 m² or 1.5 m of height counted as solid, and a wing that is sealed on every storey as the outdoors.

No rule can fix these, because a void and a solid, or a wing and the outdoors, give the same map.

## The decision

Infer nothing. Every connected volume of unknown cells of 0.5 m³ in the search box is an unseen space, and a floor is complete only without
one. The plan now carries the box's far corner, since the tile grid can exceed it by almost 4 m, which nobody searches.

## The share

Three definitions were compared with the scorer's recall, on `field-demo` (seed 7) and the duplex (seed 1), both flown by dc459b5.

| Floor and time | Recall | Old estimate | Known cells | Columns without an unknown cell | Chosen |
|---|---|---|---|---|---|
| Demo, floor 0, 30 s | 0.58 | 0.60 | 0.63 | 0.53 | 0.55 |
| Demo, floor 1, 35 s | 0.68 | 0.71 | 0.75 | 0.62 | 0.63 |
| Demo, floor 1, 40 s | 0.83 | 0.89 | 0.91 | 0.81 | 0.87 |
| Demo, floor 0, end | 0.99 | 0.98 | 0.96 | 0.88 | 0.95 |
| Duplex, floor 0, end | 0.47 | 0.99 | 0.49 | 0.39 | 0.21 |
| Duplex, floor 1, end | 0.51 | 0.97 | 0.19 | 0.00 | 0.11 |

- *Known cells* overstates by up to 0.08, since rays cross a room before they hit its floor and ceiling. Seen outdoors inflates it further.
- *Columns* is 0 for a whole floor if one layer, such as an attic or a thick slab, cannot be seen.
- *Chosen:* a free cell counts only if its vertical run ends at known cells. The last column was measured before one refinement: a run with no ceiling
  counts neither way, so that the share can reach 1 once the outdoors is seen.

## The share must not lead the recall

That share exceeded the recall in half of all samples, once by 84% against 78%. There were two causes. One patch occupies a cell, even from the slab's other side, so a run counted as closed
with hardly any floor or ceiling. And the walls and objects at the frontier are seen after the free cells before them.

Share less recall, every 5 s on each floor of 24 flights of two floors of 12 x 12 m (371 samples), and of two of `field-demo` (80):

| Rule | Small: leads, largest | Lowest | Finished floor | `field-demo`: leads, largest | Finished floor |
|---|---|---|---|---|---|
| Before | 180, +0.060 | −0.11 | 0.99 | 37, +0.046 | 0.98 |
| A run that touches an unknown cell is unexplored | 88, +0.041 | −0.15 | 0.99 | 3, +0.003 | 0.97 |
| Each end of a run needs two of its four pixels mapped on the facing side, except beside walls | 11, +0.019 | −0.19 | 0.95 | 8, +0.021 | 0.95 |
| **Both** | 1, +0.007 | −0.21 | 0.94 | 0, −0.013 | 0.94 |
| Both, also beside walls | 0, −0.024 | −0.27 | 0.89 | 0, −0.024 | 0.92 |
| Ends by pixel instead of by cell | 0, −0.034 | −0.31 | 0.82 | 0, −0.015 | 0.90 |
| The old share times the mapped share of the free space's boundary | 55, +0.011 | −0.27 | 0.99 | 0, −0.004 | 0.96 |

On 16 new flights (284 samples), the kept rule never led, came within 0.009, and was at most 0.19 behind. No share can be a strict bound, since an unknown volume may hold any amount of surface.

## The cost

- Complete almost never shows. The finished demo floors have 7, 2 and 7 unseen spaces: cars, rubble and the solid under a ramp.
- A house in a larger box keeps a low share, as the duplex's figures show. The list says where the rest is.
- The inside of a car is now hatched on the plan, not black.

Tests that required a solid to count as explored were deleted with the rules: the cellar beside earth, the roof of a lower wing, the platform and the
solid ramp. Each had a twin with the same map and a hazard in it, and those now pass.
