# The tests of the nodes that had been weakened or deleted

Between 84237d2 and 71a136c, three tests of `tests/nodes` were deleted with the mechanisms that they
covered. Their outcomes:

| Test | Outcome |
|---|---|
| `test_scout_accounts_for_a_full_outbox_and_its_return` | Restored, with its limits: a traced peak above 1.5 MB, every call within the accounting, and nothing shed. The harness used to tell the scout to hold 1.5 MB. Now 700 real frames fill the memory, which at 71a136c shed samples. It passes because [samples are packed](packed-samples.md). It asserts 90% of the memory in use, in place of a `backlog_bytes` of 1.5 MB, which packing makes unreachable |
| `test_redundant_writes_await_an_unresolved_backlog_for_180_s` | Restored unchanged, with its mechanism |
| `test_returning_scout_resumes_redundant_writes_once_its_backlog_is_resolved` | Restored unchanged |

`test_scout_without_a_link_sheds_samples_to_stay_within_its_memory` used those 700 frames to cause
shedding, and they no longer do. It now flies 300 frames in 850 kB with the same assertions, and also
requires that appearance has gone first.

`test_feed_cache_of_a_large_map_leaves_room_for_the_queues` failed by 13 kB on the way. Its limit
stayed: the feed and the scouts' hurry were [fixed](packed-samples.md#wrong-guesses).

`test_priority_tiles_arrive_first_and_in_colour` again withholds every message from the tablet.

**Not restored:** `test_replica_accounts_for_its_shards_and_the_feed` required a feed of over 30 kB before
it compared the accounts; the feed's cache is gone. `test_survivors_bridge_two_lost_floors` allows 2 s, not 1,
to notice the loss, which is its testbed's beacon interval.
