# An unanswered first attempt replaced its confirmed retry on another tablet

**Found by** an independent test of [the merge of concurrent edits](concurrent-marker-edits.md), on real processes.

**How it showed.** A draft went to a spare as a note, and 6 s later to the first tablet as a victim elsewhere. The collected run had only the note.

**Cause.** Of two creations with one `Idempotency-Key`, the one with the higher id counted as an edit of the other if its text contained
the other's. Ids order boots, not requests, and the edit also replaced the kind and the position.

**Fix.** It counts as an edit only if it is not the earlier one, and has the same kind, floor and position. Otherwise both stay as markers.

**Cost.** A retry on a wiped tablet that changes the kind or the position gives a second marker. If only the text differs, the two hosts' mission times decide.

**Test.** `test_first_attempt_with_a_higher_id_does_not_replace_its_retry` in `tests/viewer/test_repeated_marker_writes.py`.
