# With a radio time, acknowledgements starved

**Found by** a flight of `incident` at full size.

**How it showed.** No delta was acknowledged in the first 200 s, and 2% of the geometry within 60 s. With `radio_time_s = 480`, leaders answered `BUSY`, and the map was not usable by 430 s.

**Cause.** An acknowledgement waits for two archives, but a further tablet archived only in spare air time, and then all tablets fetched all logs in the lowest class.

**Fix.** [Two primary tablets for each shard](../decisions/archive-transport.md) archive from the launch on, and the leader acknowledges unasked. That entry has the numbers and the cost.

**Tests.** `tests/missions/test_archive_tablets.py`, whose first test was an expected failure, and `tests/nodes/tablet/test_archive_assignment.py`.
`test_view_is_not_merged_while_another_tablet_has_its_deltas` had relied on the slow archive, and now drops one tablet's segments itself.
