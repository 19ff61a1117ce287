# Telling the operator that the building has changed

## Problem

After a `collapse`, the plan silently gained holes, while the floor's button said "Complete" and "Has route"
throughout. A team that has memorized or printed the earlier plan has no reason to look again.

## Options

| Option | Outcome |
|---|---|
| Compare floor plans at checkpoints | Not built. It needs the surface of every past view, so opening a long run would mesh it many times |
| Remember the last plan in the page | Not built. A page opened later, the API and the PDF would know nothing |
| **Compare each tile's cells with its history** | Needs only the decoded view, 0.2 to 1 ms each, and gives the same answer at any slider time |

A cell counts if it was once occupied and is free now. Columns of such cells are opened with a 2 x 2 square, which
removes edges, walls that a pose correction has moved, and single outliers.

## What was measured

Twelve missions without a collapse (ten of `field-demo`, an office mesh and a small planned mission), sampled every
5 s, and `field-demo` seed 31 with a collapse of floor 1 at 90 s:

| Rule | Missions with a false change | The collapse |
|---|---|---|
| At least 1 m² | 2 of 12: 1.0 and 1.5 m², both in the first 50 s | |
| **At least 2 m²** | 0 of 12 | Three areas, the first announced by 110 s |
| Also surface that appears amid free cells | The office: 8 reports of up to 6 m², most outside its walls | Nothing more |

On eight later missions, after the model had begun to retract old evidence, the 2 m² rule announced a false change in
three. In each, a surface had moved to the next layer of cells, or a slab had lost one of its two layers. A freed cell
now counts only if the cells above and below it are not occupied. Over 39 missions without an announceable collapse
the largest false area is then 1.0 m², and the three true ones remain, with 5 to 10 m². Twenty further missions gave one
more false change, of a deck that had been in the map for 2 s, so a cell must also have been occupied for 5 s. That
last rule has not been tried on new seeds.

Appearing surface was expected to catch debris. It caught none, since a fallen panel lies in the cells next to the
deck, and it fired on the terrain around the office. It was removed. The page instead warns of a route
that passes under a change.

A hole under 2 m² is drawn but not announced. In one small mission the collapse made only such holes.
