# An edit of a marker that a wipe had taken could never be saved

**Found by** an independent test of the page in Chromium.

**Cause.** The server answers 503 for an id from before its restart, since a replica may still return it. For a marker that had no
copy, that lasts for ever, and the page only retried.

**Fix.** Once the tablet has fetched its markers and that one is missing, the page offers to save the text as a new marker.

**Cost.** If a holder returns later, there are two markers.

**Test.** `test_edit_of_a_marker_that_a_wipe_has_taken_can_be_saved_as_new` in `tests/viewer/page/test_outdated_answers.py`, which failed before.
