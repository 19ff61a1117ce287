# A retry after someone's correction offered both wordings

**Found by** an independent test of the page in Chromium.

**How it showed.** The reply to "Van with 2 adults trapped" was lost, and another operator corrected 2 to 3. The retry's merge had both phrases.

**Cause.** The page saw the same marker if its request had never arrived and the other operator wrote "3 adults" independently, in
two edits. Dropping "2 adults" would then lose a report that nobody has read.

**Fix.** The server remembers the last 1,000 revisions that it has replaced, and a 409 has the marker's `earlier_texts`. An attempt among
them is the base of the merge. A new marker exists only if an earlier attempt has arrived, so that is its base if there was only one text.
After a restart of the server, the merge keeps both wordings for the operator to confirm.

**Test.** `test_retry_after_a_correction_offers_only_the_corrected_words` in `tests/viewer/page/test_markers.py`.
