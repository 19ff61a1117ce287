# A generous search box kept the tablet empty for three minutes

**Found by** an independent test with a record of clients' requests. With three scouts in 120 x 120 x 21 m, the first delta was
acknowledged after 172 s instead of 12 s. A crash meanwhile loses all that the scout has seen.

**Cause.** A scout batches its writes for 0.08 s per tile and replica, and counted the empty tiles too.

**Fix.** At most 64 tiles per scout count. The packaged scenarios have 6 to 16, so they are unchanged.

**Test.** `test_empty_space_in_the_search_box_does_not_delay_writes`, which failed before.
