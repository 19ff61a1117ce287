# After a rollback out of range, confirmed markers vanished without a warning

**Found by** an independent test of the page in Chromium.

**Cause.** `may_lack_markers` covered only a damaged file. The page dropped a hazard and routed through it.

**Fix.** It is also true from any restart until a replica has been in reach and [the holders have been read](routes-before-the-markers-returned.md).
An independent test showed that it must also outlast an interrupted read.
The banner, each route and the PDF say so.

## Silent holders looked like a mission without markers

That first fix ended the warning once any replica was in reach and no holder announced itself, or once one holder was read, however
old its set. It also ended if the fetched markers could not be written, and programs got routes after 20 s without any warning.

| Option | Result |
|---|---|
| Wait for every replica | Not built. One destroyed replica would keep the warning for good |
| Tell every replica who holds the markers | Not built. It needs a new message, and that list can be old too |
| Quorums that intersect | Chosen. No message changes |

**Fix.** A marker counts as copied once three replicas have it: at most half of them, rounded up, and from 12 replicas on a quarter and
one. Only those on other hosts count, if there are any. A restarted tablet asks each replica in reach, and an empty set is an answer too.
It warns until fewer replicas are unread than that quorum, and until it has stored what it has read. Meanwhile routes and exports get 503.

**Cost.** The warning also shows after a crash that lost nothing, and stays while a whole quorum is silent: 3 of 8 replicas, or 8 of 30.
Large swarms hold and announce more copies. A marker with fewer copies, which its row says, can still be lost without the warning.

**Tests.** `test_missing_markers_are_announced_while_their_copies_are_out_of_reach` in `tests/viewer/markers/test_copies.py`, and the first
four of `tests/viewer/restart/test_unconfirmed_versions.py`.
