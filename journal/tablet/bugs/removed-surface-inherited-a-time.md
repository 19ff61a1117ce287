# A view that lacked debris inherited the time of one that had it

**Found by** a reading of the code. **Fixed.**

**How it showed.** After a launch, a view without the debris of its predecessor kept that predecessor's later time.

**Cause.** `transfer_times` counted added surface only.

**Fix.** Removed surface counts too: its squares take the leader's time, and so does the whole tile above 15%.

**Test:** `test_floor_from_which_a_successor_removes_debris_has_the_time_of_the_leader`.
