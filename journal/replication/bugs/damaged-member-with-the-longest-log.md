# A rebuilt member with the longest log blocked every election

**Found by** the consensus search, with seed 124 of the test of faults during repairs, after the redo log had changed which entries outlast damaged pages.

**How it showed.** All three in-sync members had restarted. Two were intact, and the third had rebuilt its database and held one more entry. No leader was
elected in 300 s, and the independent proof said that the shard needed no recovery.

**Cause.** A restarted member must be as recent as every in-sync member, damaged or not, so the intact ones lost. The damaged one was eligible only in a
configuration of two members.

**Fix.** It is eligible in one of three as well. It wins only if its log is as recent as both intact ones, of which at most one is old. Ignoring the damaged
member's log instead would let two old disks elect a short one.

**Test.** `test_three_restarted_members_elect_a_leader_although_the_longest_log_was_rebuilt` failed before.
