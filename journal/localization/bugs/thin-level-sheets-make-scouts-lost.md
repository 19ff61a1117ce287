# Beside a thin shelf or a level grid of bars, exact scouts count as lost (open)

**Found by** an independent test of the map, in simulated missions with the default sensor.

**How it showed.** In a room with a grid of bars 1 m above the floor, three scouts were lost for up to 4 s each. They found their poses
in the map and shed nothing. With the localizer alone, which has no map, 6 of 30 flights through a cluttered hall raised an alarm, and
9 with 32 x 24 pixels. A solid sheet of 40 mm raised alarms in one of six seeds, and a slab of 0.3 m or an empty room in none.

**Cause**, not confirmed. From its own plane, a sheet falls between two rows of pixels, so the frame seems to see through the points
of earlier frames.

**Attempt.** A conflict was dropped if any pixel of its window, not only the nine that are tested, had a return at the point's depth.
That left 4 of the 6 alarms and all 9, and noticed 247 injected errors of 336 instead of 248. It was not kept.

[Three more attempts](thin-stairs-made-scouts-lost.md) failed too.

**Test** (expected failure): `tests/localization/test_thin_surfaces.py`.
