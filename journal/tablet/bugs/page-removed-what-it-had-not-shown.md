# The page removed what it had not shown

**Found by** an independent test of the page in Chromium, and by reading the retry.

| Case | Cause | Fix |
|---|---|---|
| Delete removed a note that someone else had just made a victim | It sent the newest revision, not the editor's | It sends the editor's. A conflict updates the editor, which stays open |
| A tapped victim without a note vanished when another marker was opened | A draft with the default kind and no text counted as unchanged | Every new draft counts until Cancel |
| Save overwrote a marker with a lower revision without asking | A lower revision was taken for an old disk, whose content the author had seen | It quotes that version, and waits for a second Save |

One rule covers them: a request is repeated with a new revision only if every version of the marker is one that this draft has shown or sent.

**Tests.** In `tests/viewer/page/test_markers.py`: `test_deletion_does_not_remove_a_change_that_the_editor_has_not_shown`,
`test_victim_without_a_note_stays_a_draft_when_another_marker_is_opened` and `test_draft_keeps_its_content_after_a_conflict_with_an_older_revision`.
