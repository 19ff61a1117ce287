# A repeated POST got 201 for a deleted marker

**Found by** an independent check of clients' records, with two tablets and no fault.

**Cause:** if the deletion arrived while the request waited, its being saved was reported as the marker's.

**Fix:** the request gets 410. **Test:** `test_repetition_of_a_marker_that_turns_out_to_be_deleted_gets_410`.
