import re

import pytest

from testbed.replication.cluster import Cluster
from testbed.replication.mutations import (
    EARLY_APPLY_MUTATION,
    HEALING_MUTATIONS,
    MUTATIONS,
    NO_SPREAD_MUTATION,
    OLD_DISKS_MUTATION,
    ONE_OLD_DISK_MUTATION,
    SEAL_MUTATIONS,
    SLOW_APPLY_MUTATIONS,
)
from testbed.replication.search import (
    FaultSearch,
    ForkSearch,
    HealingSearch,
    LaunchSearch,
    OldDiskSearch,
    RevivalSearch,
    SealSearch,
    SlowApplySearch,
    TowerSearch,
    TwoCopySearch,
    run_seeds,
)
from tilemesh.replication.raft import log
from tilemesh.replication.sharding import placer, shard
from tilemesh.replication.sharding.shard import Shard


def iterate_failures(search_type, seed_count):
    """An injected bug may stall a shard in one seed before it breaks a promise in another."""
    for seed in range(seed_count):
        try:
            search_type(seed).run()
        except AssertionError as error:
            yield str(error)


def test_random_faults_break_no_promise():
    counts = run_seeds(0, 60)
    for name in ("wipe", "roll_back", "crash_at_sync", "destroy", "replacements", "state_resets"):
        assert counts[name] > 0, name
    assert min(counts["applied"], counts["duplicates_suppressed"], counts["refused"]) > 50


def test_power_loss_while_handling_a_message_breaks_no_promise():
    assert run_seeds(7311722, 1)["crash_at_sync"] > 0


def test_random_faults_during_repairs_break_no_promise(monkeypatch):
    """The thresholds are scaled to the search's short logs, and each replica in turn stalls."""
    has_entries = Shard._has_entries_to_apply

    def has_entries_unless_stalled(self):
        now = self._context.mesh._cluster.now
        is_stalled = now < 150 and now % 40 < 25 and self._context.node_id == 1 + now // 40 % 3
        return has_entries(self) and not is_stalled

    for target, name, value in (
        (placer, "_MAX_LEADER_BACKLOG_COUNT", 1),
        (log, "_BACKLOG_COUNT", 2),
        (shard, "_MAX_UNAPPLIED_COUNT", 4),
        (Shard, "_has_entries_to_apply", has_entries_unless_stalled),
    ):
        monkeypatch.setattr(target, name, value)
    assert run_seeds(100, 40)["transfers"] > 0


@pytest.mark.parametrize("name", MUTATIONS)
def test_search_catches_an_injected_bug(name, monkeypatch):
    monkeypatch.setattr(*MUTATIONS[name])
    with pytest.raises(AssertionError):
        run_seeds(0, 60)


def test_disk_losses_before_the_apply_break_no_promise():
    assert run_seeds(0, 20, SlowApplySearch)["lose_disk_before_apply"] > 20


@pytest.mark.parametrize("name", SLOW_APPLY_MUTATIONS)
def test_search_catches_an_injected_acknowledgement_of_one_copy(name, monkeypatch):
    monkeypatch.setattr(*SLOW_APPLY_MUTATIONS[name])
    with pytest.raises(AssertionError, match="fewer than two copies"):
        run_seeds(0, 20, SlowApplySearch)


def test_moves_and_double_losses_break_no_promise_and_heal():
    counts = run_seeds(0, 16, HealingSearch)
    assert min(counts["destroy_two"], counts["destroy_and_restart"], counts["transfers"]) > 0


def test_search_catches_an_acknowledgement_within_one_collapse(monkeypatch):
    monkeypatch.setattr(*NO_SPREAD_MUTATION)
    monkeypatch.setattr(*EARLY_APPLY_MUTATION)
    monkeypatch.setattr(Cluster, "check_applied_spread", lambda self, payload: None)
    with pytest.raises(AssertionError, match="acknowledged within one collapse"):
        run_seeds(0, 4, HealingSearch)


def test_search_catches_an_apply_within_one_collapse(monkeypatch):
    monkeypatch.setattr(*EARLY_APPLY_MUTATION)
    with pytest.raises(AssertionError, match="applied within one collapse"):
        run_seeds(0, 4, HealingSearch)


def test_two_old_disks_break_no_promise():
    assert run_seeds(0, 12, OldDiskSearch)["roll_back_two_members"] > 5


def test_search_catches_an_election_without_the_third_member(monkeypatch):
    monkeypatch.setattr(*OLD_DISKS_MUTATION)
    monkeypatch.setattr(
        *ONE_OLD_DISK_MUTATION
    )  # That rule would hide the mutation in small swarms.
    with pytest.raises(AssertionError, match=r"lacks a committed entry|diverged|backward"):
        run_seeds(0, 12, OldDiskSearch)


def test_replicas_that_are_no_voters_vouch_for_two_restarted_ones():
    assert run_seeds(5200019, 1, RevivalSearch)["revive_configuration"] > 0


def test_only_current_member_is_elected_although_it_grants_the_pre_votes_of_two_old_disks():
    assert run_seeds(7750019, 1, RevivalSearch)["revive_configuration"] > 0


def test_writer_finds_a_shard_although_a_replica_names_only_its_dead_first_members():
    assert run_seeds(7740055, 1, LaunchSearch)["applied"] > 0


def test_last_of_two_in_sync_members_that_restarts_is_recovered_by_the_operator():
    assert run_seeds(8300195, 1, TwoCopySearch)["operator_recoveries"] > 0


def test_in_sync_members_that_all_lack_a_known_commit_wait_for_the_operator():
    assert run_seeds(8700252, 1, RevivalSearch)["operator_recoveries"] > 0


def test_two_old_disks_revive_no_earlier_configuration():
    assert run_seeds(0, 12, RevivalSearch)["revive_configuration"] > 8


@pytest.mark.parametrize("replica_count", [3, 5, 9])
def test_search_catches_a_quorum_that_allows_for_one_old_disk(replica_count, monkeypatch):
    monkeypatch.setattr(*ONE_OLD_DISK_MUTATION)
    monkeypatch.setattr(RevivalSearch, "replica_counts", (replica_count,))
    with pytest.raises(AssertionError, match="lacks a committed entry"):
        run_seeds(0, 12, RevivalSearch)


def test_shards_of_ten_voters_heal():
    assert run_seeds(0, 4, TowerSearch)["replacements"] > 4


def test_no_partition_forks_a_shard():
    counts = run_seeds(0, 12, ForkSearch)
    assert min(counts["switch_sides"], counts["hide_configurations"]) > 0


def test_interrupted_repairs_break_no_promise_and_heal():
    assert run_seeds(0, 12, SealSearch)["interrupt_repair"] > 12


@pytest.mark.parametrize("name", SEAL_MUTATIONS)
def test_search_catches_an_injected_bug_in_the_seal(name, monkeypatch):
    monkeypatch.setattr(*SEAL_MUTATIONS[name])
    with pytest.raises(AssertionError, match="lacks a committed entry"):
        run_seeds(0, 200, SealSearch)


@pytest.mark.parametrize("name", HEALING_MUTATIONS)
def test_search_catches_an_injected_bug_in_a_change_of_voters(name, monkeypatch):
    monkeypatch.setattr(*HEALING_MUTATIONS[name])
    if HEALING_MUTATIONS[name][1] in (
        "is_quorum_of",
        "is_intact",
    ):  # The second rule would hide them.
        monkeypatch.setattr(*ONE_OLD_DISK_MUTATION)
    search_types = {
        "in_sync_before_catching_up": HealingSearch,
        "restarted_candidate_unchecked": HealingSearch,
        "lagging_member_elected": FaultSearch,  # Only three replicas keep a lagging member.
    }
    failures = iterate_failures(search_types.get(name, ForkSearch), 200)
    pattern = r"lacks a committed entry|diverged|two copies|backward"
    assert any(re.search(pattern, failure) for failure in failures)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="after two disks return to an earlier configuration, a leader lacks a committed entry",
)
def test_leader_has_every_committed_entry_after_two_disks_are_restored():
    RevivalSearch(9910025).run()
