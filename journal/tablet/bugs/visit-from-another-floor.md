# A scout on another floor counted as a visit

**Found by** an independent test of the page in Chromium.

**How it showed.** With storeys of 2.6 m, a floor that no scout had been on for 203 s read "45 s ago", and Priority said "A scout was there".

**Cause.** Visits were recorded by tile, and such floors share a layer of tiles.

**Fix.** Where they do, the tablet also records visits by floor and column. A floor's age and a priority visit use that floor's alone,
and a tile's age is that of its least recently visited floor.

**Cost.** Two bytes for each floor and column in each stored status, in such buildings only. A tile's age can be that of the other
floor in it, and after a wipe those ages are unknown until a scout returns.

**Test.** `tests/viewer/test_floor_visits.py`, which failed before.
