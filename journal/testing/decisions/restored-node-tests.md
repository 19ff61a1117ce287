# The tests of the nodes that had been weakened or deleted

Between 84237d2 and 71a136c, three tests of `tests/nodes` were deleted with the mechanisms that they
covered. Their outcomes:

| Test | Outcome |
|---|---|
| `test_scout_accounts_for_a_full_outbox_and_its_return` | Restored, with its limits: a traced peak above 1.5 MB, every call within the accounting, and nothing shed. The harness used to tell the scout to hold 1.5 MB. Now 700 real frames fill the memory, which at 71a136c shed samples. It passes because [samples are packed](../../nodes/decisions/packed-samples.md). It asserts 90% of the memory in use, in place of a `backlog_bytes` of 1.5 MB, which packing makes unreachable |
| `test_redundant_writes_await_an_unresolved_backlog_for_180_s` | Restored unchanged, with its mechanism |
| `test_returning_scout_resumes_redundant_writes_once_its_backlog_is_resolved` | Restored unchanged |

`test_scout_without_a_link_sheds_samples_to_stay_within_its_memory` used those 700 frames to cause
shedding, and they no longer do. It now flies 300 frames in 850 kB with the same assertions, and also
requires that appearance has gone first.

`test_feed_cache_of_a_large_map_leaves_room_for_the_queues` failed by 13 kB on the way. Its limit
stayed: the feed and the scouts' hurry were [fixed](../../nodes/decisions/packed-samples.md#wrong-guesses).

`test_priority_tiles_arrive_first_and_in_colour` again withholds every message from the tablet.

## Checked again by a second reader

These were loosened or removed after 71a136c.

| Test | What had changed | Outcome |
|---|---|---|
| `test_survivors_bridge_two_lost_floors` | 2 s to notice the loss, not 1 | Restored. The floors are lost within 1 s before the testbed's beacon |
| `test_replica_accounts_for_its_shards_and_the_feed` | The feed had to hold 10 kB, not 30, before the accounts were compared | Kept: without its cache, that feed frees 11.5 kB. `test_feed_state_of_a_large_shard_is_small_and_accounted_for` now makes the same comparison above 30 kB, with no allowance |
| `test_observation_times.py` | A smaller box, and areas of 1.8 and 1.2 m² for 2.2 and 1.5, with a new measure | Restored with the old measure, which passes. The new one stays as well |
| `test_unlearning.py` | The same new measure, with the old limits | Kept. It is the exact area in a box. By triangle centres, one case keeps 88% instead of 90% |
| `test_lost_host_costs_only_its_nodes_and_rejoins` | Any surviving sender sufficed, and a second boot passed | Both restored, and so is the load that keeps each transceiver full |
| `test_lost_frames_are_charged` | A tolerance of 5 frames, not 1 | Restored, counting from the first exchange with the transceiver |
| `test_flooded_node_stays_within_its_bitrate_and_still_sends` | 8 frames, not 2 | Restored for the radio's counters, and for the node between its first and last exchange |
| `test_every_key_is_documented` | Any of three pages | Each key must be on its own page |
| `test_default_speed_settles_near_the_hosts_capacity` | Removed with the speed governor, so nothing limited the speed from below | Written anew on a virtual clock: within 1% of the capacity, where 85% was required |
| `test_many_postponed_transmissions_lower_the_speed_and_invalidate_a_run` | Removed with postponing | Replaced by `test_late_processes_get_exactly_the_receptions_of_the_simulator`, which allows none |
| `test_deferred_work_waits_while_frames_are_ready_but_not_for_long` | Removed, since the transceiver now sends during a computation | `test_computation_and_sending_do_not_starve_each_other` is new. A node that computes all the time sends 95% as many frames as an idle one, and its work never waits |
| No collision among thin obstacles, or in rotated buildings | One was allowed in all five cases | Restored for `railing`, `cables` and `office`. **Not restored** for `rebar` and `home` |

### The two collisions

- In `rebar`, a drone hits a single bar at 6 s, before it has seen any thin object and so before it looks ahead.
- In `home`, a drone in a narrow passage flies away from its camera's direction and grazes a cupboard. So did both drones that collided
  in 30 further seeds (2 of 300, in 70 s).

Looking ahead in every narrow passage would affect 28% of the frames in a tower and 52% in `home`. Over eight seeds each, three drones reached the top floor
after 132 s instead of 136 and 76 s instead of 68, with runs from 39 s to the limit of 150. That sample shows neither its cost nor fewer collisions, so it was not adopted.
