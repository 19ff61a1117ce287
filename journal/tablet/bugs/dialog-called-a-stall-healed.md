# After the tablet's restart, the recovery dialog said "No longer stalled" of stalled regions

**Found by** an independent test of the page in a browser, in 3 of 3 missions.

**How it showed.** For 24 to 38 s after a crash of the tablet, every row said so. An "Accept" that had failed in the outage looked as if it had worked.

**Cause.** The page took a region's absence from the list for its healing, but a restarted tablet surveys the replicas anew.

**Fix.** After an outage of the tablet, the row waits until one of the region's tiles is current. A first version waited in every case, and failed the test of an ordinary recovery.

A second version took the tiles within the region's box. Boxes overlap, so a tester saw a recovered neighbour's tiles pass for the stalled region's. The API now lists each region's `tiles`.

**Cost.** A healed region whose tiles are all stale for another reason goes on waiting.

**Test.** `test_unlisted_region_is_not_called_healed_before_a_tile_is_current` in `tests/viewer/page/test_outdated_answers.py`.
