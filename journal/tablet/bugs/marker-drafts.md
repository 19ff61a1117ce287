# The page lost drafts, and made victims and words that nobody had entered

**Found by** an independent test of the page, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| Under `view`, a draft lost its position, and an edit became a second victim | The live server and `view` extended the mission id by unrelated run ids | Only a simulation has a live run id, the time of its `plan.json`. The id under `view` extends the live one, and a draft matches by prefix |
| A double tap after Move made a second victim | The second tap started a new marker, and Save saved that | The marker tool ignores the second tap of a double tap |
| A retry after a lost reply and another's edit repeated words | The merge took the text before the first attempt as its base | If the marker has moved on by two revisions and holds an attempt's words in their context, that attempt is the base |
| A marker without a note did not survive a reload | Only text counted as a change | A new marker is stored from its first tap |

The merge cannot be certain that the attempt was applied. If it is wrong, the other operator typed the same words at the same
position, so no word is lost.

**Cost.** None measured. The `mission_id` of `tilemesh run` no longer has a suffix.

**Test.** The last four tests of `tests/viewer/page/test_markers.py`, in Chromium. All failed before.
