# The rule for requesting a route again missed a collapse after a wipe

**Found by** an independent test of the clients. Four of four routes that ended over a new hole were never signalled.

**Cause:** the rule compared sequences, which are row numbers of one disk.

**Fix:** a route has `nearby_versions` in place of `nearby_sequences`. Versions belong to the shards, and outlast the tablet's disk.

**Test:** `tests/viewer/server/test_growing_map.py`.
