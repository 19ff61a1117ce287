# A leader lacks a committed entry after two disks are restored

**Found by** the consensus search on new seeds: `RevivalSearch(9910025)`. **Open, and not traced.**

Two members' disks return to an earlier configuration, and a later leader lacks a committed entry. The seed fails in the same way at b1228634 and at f9bb86ab, so the work on speed did not cause it.
Of 472 further seeds of that search, none failed so, and one stalled: 9930865, also at b1228634. Whether an acknowledged delta is lost is unknown. [Two old disks](../decisions/two-old-disks.md) has the rule that should prevent it.

The same run passed 29 other consensus seeds, 15 of the recovery search, and 16 plain, 8 compound and 8 thermal field seeds of the fault search, all at 77a639d5.

**Test:** `test_leader_has_every_committed_entry_after_two_disks_are_restored`, an expected failure.
