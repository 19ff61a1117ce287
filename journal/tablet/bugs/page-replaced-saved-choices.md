# The page replaced choices, requests and drafts that its operator had not seen

**Found by** an independent test of the page in Chromium, on live missions.

| It showed as | Cause | Fix |
|---|---|---|
| Two operators chose "alive" and "dead" of one marker, and both then read "dead" | After a 409, the page wrote again if it had seen each text before, also as a version that someone had since chosen | It writes again only over its own write, whose revision it had to assume. Deletions too |
| A double tap on **Confirm** left "Not reviewed" | The second tap was an undo | It is ignored |
| **Look again** removed a confirmation | It was a state | A confirmed finding keeps its state, and gets `look_s` |
| **Reject** could replace a confirmation of the last second | No precondition | The page sends `replaced_state` |
| A request for scouts replaced another, and the row read as if scouts had looked | No precondition, and one text for three cases | The page sends `replaced_s`, and asks after a 409. The other tab is told. The row says whether anybody went |
| Two tabs mixed or erased one draft, and shared an author | Each took over the other's stored draft | A tab whose editor has written keeps a copy. The author is per tab |
| A wipe dropped a pending decision or coordinates, and renumbered a marker | Only markers were repeated, without their number | A marker is repeated with its number. The others have receipts |
| Swapped latitudes and longitudes moved a located site | No question | The page sends `max_shift_m`, and asks after a 409 |

Smaller ones ended with them: "no connection" stayed in the editor, a deletion that lost to an edit left a draft, a merge put a line break before a comma, and latitude 95.1 got the validator's text.

**Tried first:** the page repeated its request if the tablet's value was older than its own. Independent tests broke that twice. A concurrent confirmation is older and prevails, so the page replaced it with a rejection.
Under `view` the time stands still, so two pages overwrote each other's coordinates without end. A receipt holds the write itself, with its version vector, and so can replace nothing unseen.
The first receipts omitted the region of a "Look again", which was then restored as saved and sent no scout. They now hold both writes.

**Cost:** one more question. A lost request for scouts is announced, and not repeated, since it may be outdated.

**Tests:** `tests/viewer/page/test_saved_choices.py`.
