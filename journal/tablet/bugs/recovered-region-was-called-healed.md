# A recovered region was called healed

With four of five replicas destroyed, the operator recovered a region, and the dialog said "No longer stalled". Nothing could be saved,
since a delta needs two copies.

The tablet listed a region only while the replicas that answered had no leader. The page took the absence from that list for health.
A lone survivor is a leader, so its region vanished. So did one whose replicas had all fallen silent.

A listed region now stays listed until its shard reports that it can commit, and has a `cause`. A leader that is its only in-sync member
is listed even if the tablet has restarted since. The alternative was to let the page compare the count of live replicas, which it already
does for another sentence. That count is for the whole swarm, and says nothing about a survivor that is merely out of the others' range.

The dialog also kept its last error and its armed button when it was opened again, so one tap could start a recovery whose loss the
operator had read minutes before. Opening it now clears both.

**Test.** `test_lone_survivor_stays_stalled_and_the_dialog_reopens_unarmed`, in Chromium.
