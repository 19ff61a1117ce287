# Headroom was overstated under slabs and beams

**Found by** an independent test of the map. A slab 1.22 m above the floor read 1.6 m, and routes for 1.5 m passed under
five beams that left 1.3 m.

**Causes and fixes.**

- An underside just below a cell's face leaves that cell free, and the probe read the slab's top in the next. It now reads
  the last free cell too.
- A beam between probe lines was ignored if its cell also held the ceiling. Vertical faces now lower their pixel's ceiling.
- The comparison with true meshes found two more. A slab seen only from above had its top taken for a ceiling; it is now
  taken to be 0.25 m thick. And the model rounds steps off, so headroom counts from the highest adjacent ground.

**Result.** Neither case has an overstated pixel or a route. In [100 buildings](map-against-true-mesh.md), 3.2% of the
pixels overstated by over 0.15 m, and 0.08% still do. No route does.

**Cost.** Stairs lose one riser of headroom on the plan.

**Test:** `tests/viewer/navigation/test_headroom.py`. Its boxes needed bottoms that face down.

## The remainder

Most was at cracks and edges of ceilings, so headroom now ends at the lowest adjacent ceiling. Surface amid free cells is a ceiling too.
In 48 buildings, 624 overstated pixels became 145. Letting the adjacent ceiling turn a pixel yellow gave fewer, but added half to the low
area, and removing evidence then made pixels white.

An edge that is mapped a pixel short lay in an occupied cell, whose empty pixels the viewer frees as it does beside a wall. Such a pixel now has
the cell's lowest surface as its ceiling, if the cell below is free and it is part of 2 x 2 cells that are not free. Without the 2 x 2 cells,
handrails blocked the pixel beside them; counting only occupied ones, removing evidence made pixels white. In
[40 buildings](map-against-true-mesh.md#after-the-fixes-of-decks-low-rails-and-edges), 92 overstated pixels became 65, and the yellow area of one `field-demo`
floor grew by 8%. Most of the examined rest lay under thin rails, or had over 2.2 m of headroom.

**Since [verified floor](../../model/decisions/verified-floor.md),** each headroom is 0.25 m under the mapped one. A margin of 0.1 m left 11 of 23,304 verified pixels overstated.
