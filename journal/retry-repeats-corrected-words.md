# A retry after someone's correction offers both wordings (no fix)

**Found by** an independent test of the page in Chromium.

**How it showed.** The reply to "Van with 2 adults trapped" was lost, and another operator corrected 2 to 3. The retry's merge had both phrases.

**Why it stays.** The page sees the same marker if its request never arrived and the other operator wrote "3 adults" independently, in
two edits. Dropping "2 adults" would then lose a report that nobody has read. So the merge keeps both, and nothing is saved until the
operator has confirmed it, as the manual says.
