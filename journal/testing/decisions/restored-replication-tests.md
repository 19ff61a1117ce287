# Restoring the replication tests

Each test of `tests/replication` that had been loosened or deleted since 84237d2, and what became of it.

## As strict as before

| Test | Old limit | Fix in the system |
|---|---|---|
| `test_redundant_write_is_granted_once_the_relay_or_the_shard_is_idle` | The 1.4 s case | A grant is issued when the congestion hold ends, not at the next tick. The hold is 1.4 s, not 1.5 |
| `test_stale_follower_answers_only_readers_that_have_seen_nothing_newer` | A write in 1 s | Three replicas drop the slowest after two round trips. The test waits 1 s, not 5, for the follower's first version: followers no longer infer commits |
| `test_wiped_replica_elects_no_member_that_lacks_an_acknowledged_delta` | The same | The same |
| `test_duplicate_in_the_log_is_applied_once` | 2 s | An idle radio announces a commit after 1.2 s |
| `test_write_costs_one_append_and_one_reply_per_member_and_an_idle_shard_none` | No append in an idle minute | One-way heartbeats replace polls. The test also limits them to 11 |
| `test_search_catches_a_planted_acknowledgement_of_one_copy` | 20 seeds | None was needed |
| `test_shard_returns_to_the_nearest_replica_after_a_crash` | 9 writers on 3 tiles, radios at 60% | A successor is too busy only if it is busier than the leader |
| `test_leader_crash_while_the_longest_log_is_unapplied_costs_under_10_s`, `test_member_with_entries_that_the_override_dropped_takes_the_survivors_log` | No wait before the crash, or the writes | None was needed |
| `test_new_member_stores_and_applies_a_long_log_under_load` | Deleted | Restored word for word |
| `test_shards_of_a_lost_replica_get_different_learners`, `test_learner_of_an_idle_shard_is_kept_until_the_swap` | Deleted | Restored, with 30 s instead of 120 and 80 |

## Replaced, since the requirement or the mechanism changed

| Old test | Why | Now |
|---|---|---|
| `test_crash_of_a_minute_causes_no_copy` | A repair must end within 30 s | `test_short_crash_causes_no_copy` stays at 10 s |
| `test_deposed_leader_does_not_end_a_learners_recovery` | Recovery is a configuration | The same name: the learner has the log, but stays unreadable and marked as lost |
| `test_repair_throttles_only_redundant_writes_and_starves_no_scout` | No throttle | `test_repair_under_redundant_writes_takes_30_s_and_starves_no_scout`: the same 45 s limit on starvation. New surface must outpace every redundant writer; its old rate of 0.7 a second needed the throttle (0.69 without) |
| `test_leader_of_two_copies_hands_one_to_the_other_survivor` | No such transfer | `test_repair_copies_only_the_end_of_a_long_log`, `test_slow_copy_after_a_double_loss_deposes_no_leader` |
| `test_shards_are_balanced_and_their_members_are_in_range`, `test_members_follow_the_floor_policy` | No planned stations | `test_first_members_are_balanced_in_range_and_on_different_floors`, `test_members_share_a_floor_if_the_plan_says_so` |
| `test_every_shard_has_tiles_on_any_grid` | The same | `test_tiles_and_initial_leaders_are_balanced_on_any_grid` |
| The two tests of `rank_replacements` | Leaders choose from what the mesh knows | `test_shard_moves_to_its_tiles_and_across_floors_without_a_long_pause`, and the test of different learners |
| Four tests of the first start, by landing time and position | No rule may use a position or a clock | `test_shard_is_silent_in_flight_and_serves_within_a_second_of_landing`, `test_any_minority_is_destroyed_at_launch`, `test_launch_image_starts_no_second_group_with_those_that_missed_the_first`, `test_first_leader_serves_within_a_second_of_the_start` |

## Gone with their mechanisms

Nothing is left for them to test: shared bases (5 tests), the throttle of other shards, the backlog of an abandoned
learner (it now applies, as a standby), planned hotspots (4), and shards cut around planned stations (1).
`test_50_writers_on_one_tile_are_rarely_refused_and_none_starves` holds hot tiles to their limits without them.

## Changed because of the three-copy rule

| Test | Change |
|---|---|
| `test_command_states_the_loss_before_it_changes_a_running_replica` | It relied on an acknowledgement with two copies. It now loses all three members |
| `test_command_leaves_a_shard_with_one_lost_member_alone` | It was wrong: that shard was stalled. `test_command_overrides_exactly_the_shards_that_cannot_heal` compares the advice with what happens |
| `test_leader_with_a_full_disk_is_replaced` | The replacement comes after 1 s, not 45. It counts the same 30 acknowledgements until 50 s, and also limits the pause to 10 s |
| `test_election_after_rollback.py` | Only one learner gets entries, so that two copies arise |
| `test_former_voters_with_old_disks_revive_no_old_configuration` | It takes the voters' ids from the configuration, and needs 15 replicas for 8 voters |
| `test_reply_from_before_a_wipe_counts_only_until_the_restart_is_announced` | Unchanged here. Since [two copies](../../replication/decisions/two-copies.md) it allows the acknowledgement if no restart was announced, which no protocol can prevent |
| The plants of a change of voters | A seed that the plant merely stalls is skipped; a broken promise is still required |
| `test_follower_redirects_a_write` | It takes the sequence from the configuration |
| The search | A third of the seeds have no tablet. Where it is a first voter, its absence counts as the one lost disk until it is dropped |

## Checked again by a second reader

| Test | Difference from 84237d2 | Outcome |
|---|---|---|
| `test_reply_from_before_a_wipe_does_not_count` | Its successor waits 15 s for the isolated member to leave the in-sync set | Restored beside that successor, with no wait and the same assertion |
| `test_corrupt_tile_gives_no_read_and_the_replica_heals` | The set-up waited 5 s | Now 1 s, as in the next row |
| `test_stale_follower_answers_only_readers_that_have_seen_nothing_newer` | The set-up waits 1 s | Kept: a follower no longer infers a commit, which is unsafe with three copies. The assertions are unchanged, and this wait limits the notice of a commit to 2 s. `test_follower_shows_no_entry_that_another_in_sync_member_may_lack` replaces the test of the inference |
| `test_command_states_the_loss_before_it_changes_a_running_replica` | One write of the set-up may take 10 s, not 1 | Kept: it waits for a third copy, and 10 s is the target after one loss. Three replicas still write in 1 s beside an isolated member, in the test above |
| `test_write_waits_while_all_replicas_fly_in_one_pack_but_not_for_ever` | New since then. Dormancy had raised its first election from 10 s to 200 | 10 s again, from the first request |
| The plants of a change of voters | A seed that only stalls is skipped | As strict: the same 200 seeds must show the same broken promise |
