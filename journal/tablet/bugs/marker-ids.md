# A request could delete another marker, and a retry restored a deleted one

**Found by** an independent test of the clients.

**How it showed.** After the tablet's wipe, a new victim got id 1 and revision 1, and a client's `DELETE` of its earlier note removed
it. Without any fault, a repeated `POST` added its marker again after another operator had deleted it.

**Cause.** The only memory of used ids was the lost file. The idempotency key was deleted with its row.

**Fix.** A tablet that starts at mission second T reserves 100 T ids and revisions. It does so at every start, since a rollback looks
like a crash. Random ids would have been simpler, but rescuers read these numbers aloud and from paper, and a mission without
a restart keeps 1, 2, 3. If a returning record still has a used id, it gets a new one.

A deletion leaves a tombstone under the marker's key, and a retry gets 410. The page then offers to save its text under a new key. A
marker that was never edited has version 0, so a retry that reaches a wiped tablet loses against the original, its edits and its
tombstone once they [return](../../runtime/bugs/marker-copies.md). An independent test showed that this dropped text which the retry had added, so a
retry with other content now counts as an edit of an unedited original.

**Cost.** After a restart at 170 s, the next marker is number 17001.

**Test.** `test_requests_from_before_a_wipe_change_no_other_marker_and_add_none` in `tests/viewer/markers/test_copies.py`, and
`test_retry_does_not_restore_a_marker_that_was_deleted` in `tests/viewer/page/test_markers.py`, which failed before.

[The registers](../decisions/operator-registers.md) have since replaced this mechanism.
