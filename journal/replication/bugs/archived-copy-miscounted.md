# A leader relied on an archive that lacked the delta

Found by an [independent check](../../testing/decisions/check-of-incidents.md), by reading the code and then reproducing each case.

| Case | Cause | Fix and test |
|---|---|---|
| A wiped tablet never archived an idle shard again, although its copies lay within one collapse | Only a request made a leader check the spread, so a new leader of an idle shard did not report that it withholds | A new leader with inherited deltas checks once its members have replied. `test_withheld_writes.py` |
| Late in a sortie, a delta could be acknowledged without being archived | A replica compared the index that a tablet had reached, but not its term. A later leader can replace that uncommitted entry | One function returns the archived indices, with 0 for a replaced entry. `test_archive_server.py` |

Checking the spread at every change of configuration would also cover an idle shard whose repair ends on one floor. It was not tried: repairs in flight would
start transfers of the log while the feed is busiest.
