# TAK and Foxglove kept deleted victims, restored old text, or got nothing new

**Found by** two independent tests of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| A TAK client that connected after a deletion got the victim, with its text | taky ignores an event that is already stale, and all deletions | The blank that precedes a deletion lasts 5 s |
| A marker that was deleted while the bridge restarted stayed for ten minutes | Only the bridge's memory knew what to remove | `GET /api/deleted-markers`. Removals, also of rejected findings, are sent once on each connection |
| After a tablet's rollback, "Stairs checked, safe" replaced a saved hazard, and a deleted victim returned | A partial answer held back removals, but any differing item was sent | Both bridges keep each marker's and finding's highest revision while the answers are partial |
| After a restart beside a silent shard, Foxglove got only 503, and TAK removed nothing | Foxglove began with the guarded status. TAK joined the findings' flag to the markers' | Foxglove skips only the unverified tiles, and says so. A listed deletion needs no complete answer |
| A marker could stay in Foxglove while the mission time stood still | A deletion covers only earlier entities | Each message is at least 1 µs later than the last |

**A regression,** which a further test found: a person who was rejected and then confirmed stayed out of TAK while the answers were partial, since a decision's time is no revision. A remembered removal now hides no finding.

**Cost.** One more request in each round. A new TAK bridge sends two removals for each deleted marker, and one for each edited one.

**What remains.** A bridge that starts beside a rolled-back tablet has nothing newer to keep.

**Tests.** `tests/viewer/exports/test_bridge_faults.py`. The test of a deletion during the server's outage has one round instead of two, since a partial answer no longer hides a known deletion. That a partial answer removes nothing by omission is now in the test of a rollback.
