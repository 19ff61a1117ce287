# How complete is a floor?

The floor list showed the mapped area over the grid's area: 78% for a finished 25 x 21 m floor, and it
would be 25% in a box of twice the building's sides. The estimate must follow the scorer's recall without
knowing the building.

## The estimate

The building is the convex hull of what is roofed or blocked. A side of it is finished where it is known
and away from any frontier. Unknown space counts if a frontier leads into it and it is not behind a
finished side. Until the outer walls are found, that includes the rest of the box, so the share errs low.
Counting only a fixed depth behind each frontier was rejected on paper: it errs high early on.

Each change below was made on 11 generated runs and four meshes, in this order. Shares are estimated, and
recalls true.

| Fault | Change | Before | After |
|---|---|---|---|
| Ground beside an outside corner led into the space behind the walls | Grow open space from the interior, not by a margin around the hull | Finished duplex 0.64, tunnel 0.52 | 0.98, 0.995 |
| Holes seen from the floor below counted as explored | A column without a ceiling is half unknown, and wholly over a hole | 0.47 at a recall of 0.23 | 0.22 |
| The solid under a ramp was an opening on every ground floor | A frontier needs a free cell that touches an unknown one | Finished 20 x 16 m floor 0.957 | 0.988 |
| A corner behind blocked columns counted as sealed | Open space continues over low obstacles | 0.976 at a recall of 0.895 | 0.942 |
| That leaked through one cell of an outer wall | Drop single frontier cells at the hull | Finished duplex 0.91 | 0.99 |
| In a map padded to twice its sides, the entrance was an opening | Ignore the entrance in a finished side | 0.95 | 1.00 |

Two other cures for the leak failed. Crossing only obstacles well inside the hull called a hall that one
long obstacle halved complete. Crossing only roofed ones kept the leak and lost the corner again.

## The threshold

On those runs, the share was at most 0.947 while recall was under 0.90, and at least 0.982 from 25 s
after recall passed 0.98. A floor is complete from 0.975. [The tablet](viewer-field-use.md#latency-accuracy-and-freshness-of-the-page)
has the figures on seeds that were not used here.

A wing with no known connection to the explored part of its floor looks like the outside of an L-shaped
building, and is not counted.
