# Measure overstated ledges, and outlived its map

**Found by** the accuracy benchmark and an independent test of the page.

- **A ledge** was measured to the outer side of its last pixels, which can overhang. It now ends at their centres, so it
  reads 0.25 m less. Holes are as before: of 27 on `field-demo`, 23 are right and four are off by a pixel. Trimming the
  overhang by the hole's wall was tried, and undone: stray vertical patches made four holes 0.5 m too wide.
- **A measurement stayed** when the time slider went back before its surface was mapped. The slider now clears it.

**Tests:** `tests/viewer/test_measurement.py`, and `test_time_slider_clears_a_measurement`.

Later independent tests found a height of 0 m for a platform and for the red edge of stairs, and the rim of a hole in a sagged slab
taken for its bottom. Black and red pixels have no elevation, and were probed from the floor's level. A black pixel now gives its
obstacle's top, and a red one is probed from the nearest walkable ground.
