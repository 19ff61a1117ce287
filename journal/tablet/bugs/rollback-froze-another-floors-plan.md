# After the tablet's wipe, a new hole stayed white on an open page

**Found by** an independent test of the page in Chromium.

**How it showed.** Floor 2 was cut off, the tablet was wiped, and floor 1 collapsed. 26 m² of the hole stayed "Free" in current tiles.

**Cause.** A plan is made from the layers above and below its floor too. The page kept the earlier pixels of every column with a
rolled-back tile in any of those layers, whatever the other layers had gained.

**Fix.** The page records the highest version that each plan has shown. Where a column has both a rolled-back tile and a newer one,
each pixel takes the greater hazard of the two plans: hole, blocked, unknown, low, slope, free, and then the lower headroom. The page
has only rasters, so it cannot combine the layers themselves.

**Cost.** Such a column can show unknown where it showed floor, until the missing shard is back.

**Test.** `test_column_with_a_missing_and_a_newer_tile_shows_the_greater_hazard` in `tests/viewer/page/test_tablet_rollback.py`. Three of its
six cases failed before.
