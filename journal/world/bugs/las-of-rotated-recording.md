# The LAS of a levelled recording was not in the input's coordinates

**Found by** an independent test of the exports. With poses whose world is the first camera, 20 degrees down, 17% of the LAS lay on the room.

**Cause.** The rotation to z up was stored nowhere, and the export undid only the offset.

**Fix.** The plan and the tablet's layout hold `site_rotation`. LAS points and markers are turned back, and other metadata records the rotation. Now 100% of the points lie within 0.15 m. Undoing only the levelling was not chosen, since the result would still not overlay the poses. A mesh keeps its documented conversion to metres with z up.

**Cost.** The LAS of a y-up recording now has y up. Earlier runs have no stored rotation, and export as before.

**Test:** `tests/world/recording/test_site_transform.py`.
