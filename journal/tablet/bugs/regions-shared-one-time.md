# A guarded request removed a priority region that its author had not seen

**Found by** an independent test of the guard, on real processes: in 7 of 10 tries, a `DELETE` with the first region's `replaced_s` cleared a second one that was set at once after it.

**Cause.** A region's `t` identifies it, but came from a snapshot that advances every 0.25 s. The guard's check and its write were also two transactions, so another request could come between them.

**Fix.** A request's `t` is a millisecond after the last write's, unless it is later anyway. A write that is over 1 s ahead is from another tablet's clock, and is not followed. The check runs in the write's transaction.
The same script then cleared none of ten.

**What remains.** Two tablets that have not heard of each other's regions can still give them one time.

**Test.** `test_replaced_s_tells_apart_regions_of_one_mission_time`. No test covers the two concurrent requests.
