# Measure overstated ledges, and outlived its map

**Found by** the accuracy benchmark and an independent test of the page.

- **A ledge** was measured to the outer side of its last pixels, which can overhang. It now ends at their centres, so it
  reads 0.25 m less. Holes are as before: of 27 on `field-demo`, 23 are right and four are off by a pixel. Trimming the
  overhang by the hole's wall was tried, and undone: stray vertical patches made four holes 0.5 m too wide.
- **A measurement stayed** when the time slider went back before its surface was mapped. The slider now clears it.

**Tests:** `tests/viewer/navigation/test_measurement.py`, and `test_time_slider_clears_a_measurement`.

Later independent tests found a height of 0 m for a platform and for the red edge of stairs, and the rim of a hole in a sagged slab
taken for its bottom. Black and red pixels have no elevation, and were probed from the floor's level. A black pixel now gives its
obstacle's top, and a red one is probed from the nearest walkable ground.

## A tap on a rim that is mapped only from below

A hole of 6.5 m measured 6.7 m. The tap lay on a pixel between a wall and the hole, whose probe
line met the slab's underside but not its top. The plan calls that pixel unknown, so the tap did
not snap to the edge. This happened on 3 of 9 lines across the hole. The first guess, the
unverified margin around unseen gaps, was wrong: it changes only verdicts, which measuring ignores.

An underside locates the edge, as it already did for the rim pixels that a plan draws as a hole.
Such a tap now snaps, and all 9 lines give 6.51 m. A tap without a slab under it, or without a drop
beside it, stays unknown. Snapping every unknown tap was rejected: it would report the end of the
mapped area as the edge of the hole.
