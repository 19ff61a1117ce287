# The page merged a rolled-back marker into a draft, as another operator's edit

**Found by** an independent test of the page in a browser, on five hosts.

**How it showed.** A rescuer added a sentence to "three people trapped" while the tablet restarted from a backup. Save reported that someone had
made it a note, "nobody found", and replaced the draft. A second Save erased the victim on all replicas.

**Cause.** The page took every conflict for a later edit.

**Fix.** A conflict with a revision below the draft's base is a rollback, so the draft is sent again unchanged.

**Cost.** One more request. When the copied edit returns, it [stays as a second marker](concurrent-marker-edits.md), since that disk had not seen it.

**Test.** `test_draft_keeps_its_content_after_a_conflict_with_an_older_revision` in `tests/viewer/page/test_markers.py`.
