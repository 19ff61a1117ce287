# An idle shard did not notice that its copies had gathered

The manual listed it as a limit, and a review of the project's records raised it. A new test moved three members onto one floor after an acknowledgement. The shard reported nothing, so no tablet archived it, and one collapse could take the delta.

A leader checked the spread only when a delta arrived, and an idle follower never told it its floor.

An in-sync follower now replies unasked when its floor changes. A leader with three members in sync and an unarchived log checks on each timer. It then reports that it withholds, so a tablet fetches the log and the members are spread again.

A window remains: 5 s, and the log's transfer. To close it, every acknowledgement would wait for a tablet, as on one floor, and a partition from the tablets would stop them all.

Test: `test_idle_shard_asks_for_an_archive_once_its_members_share_a_floor` in `tests/replication/sharding/test_copies.py`.
