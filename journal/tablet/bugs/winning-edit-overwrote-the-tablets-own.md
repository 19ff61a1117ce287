# A tablet that could not write its markers overwrote the copies of its own edit

**Found by** an independent test of the last change to [the merge of concurrent edits](concurrent-marker-edits.md), which caused it.

**How it showed.** On real processes, two replicas held the tablet's edit, and a third, cut off, held a dead spare's edit with a higher revision.
The markers' file stopped taking writes, the partition healed, and the tablet was destroyed 35 s later. Its replacement had only the spare's text, in 2 of 2 runs.

**Cause.** The tablet withheld a key only for a losing record that it had read from a replica. Its own losing record was not among those,
so it sent the winner to every holder before a second marker was stored.

**Fix.** A key is also withheld while an unmerged record differs from the one on the tablet's disk. The same run then ends with both texts.

**Cost.** Such a record is passed on only after the next merge, of which there are four a second.

**Test.** `test_tablet_with_a_full_disk_does_not_overwrite_the_copies_of_its_own_edit` in `tests/viewer/markers/test_copies.py`.
