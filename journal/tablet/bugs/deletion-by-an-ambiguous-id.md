# A request could delete another marker that had the same number

**Found by** tracing [one saved marker that had ended deleted](../../testing/decisions/check-of-incidents.md) with no deletion in its client's record. That run's files are gone, so its own cause is not proven.

**What can write a tombstone.** Only `DELETE /api/markers/{id}`, and the migration of an earlier release's tombstone. No merge, repair or sortie creates one, and the search checks that no saved text vanishes without a request.
So a request was made, and two explanations remain:

1. It was one of the five that the client did not record, since their connections broke at the end of a sortie. The tombstone dates from then, so this is the likelier one.
2. It was meant for another marker with the same id. That run had three tablets and two sorties, and predates each sortie's own range of numbers.

**The second was still possible.** Tablets under `tilemesh view` number their markers without a quorum, so two of them give the same next number. A sortie that issues over 1,000 numbers, or skips that many after damage, also enters the next one's range.
Once merged, the number stayed the id of the earlier marker. Every new marker has revision 1, so the later one's client deleted or replaced it, and the precondition did not notice.

**Fix.** A number that two markers were given is the id of neither. Both get ids from their keys, and a write to the old one gets 404 with the cause. That covers every origin of a collision, where a further range would have covered one.
The earlier marker keeps the number for display, and the later one gets a new one, as before.

**Test.** `test_request_with_an_id_that_two_markers_had_changes_neither`. Before the fix, it deleted the other tablet's victim. Another test had relied on such a collision by accident, to give two tablets different numbers.
