from collections import Counter

import pytest

from tests.replication.plants import PLANTS, SLOW_APPLY_PLANTS
from tests.replication.search import SlowApplySearch, run_seeds
from tilemesh.replication import service
from tilemesh.replication.admission import grants
from tilemesh.replication.raft import leader, log
from tilemesh.replication.raft.group import Group
from tilemesh.replication.sharding import balancing, shard
from tilemesh.replication.sharding.shard import Shard


def test_random_faults_break_no_promise():
    counts = run_seeds(0, 60)
    for name in ("wipe", "roll_back", "crash_at_sync", "destroy", "replacements", "state_resets"):
        assert counts[name] > 0, name
    assert min(counts["applied"], counts["duplicates_suppressed"], counts["refused"]) > 50


def test_random_faults_during_repairs_break_no_promise(monkeypatch):
    """The thresholds are scaled to the search's short logs, and each replica in turn stalls."""
    has_entries, blocks_election = Shard._has_entries_to_apply, Group._blocks_election
    blocking_counts = Counter()

    def has_entries_unless_stalled(self, now):
        is_stalled = now < 150 and now % 40 < 25 and self._context.node_id == 1 + now // 40 % 3
        return has_entries(self, now) and not is_stalled

    def count_blocked_elections(self):
        blocking_counts[blocks_election(self)] += 1
        return blocks_election(self)

    for target, name, value in (
        (balancing, "REPAIR_LAG", 4),
        (service, "REPAIR_LAG", 4),
        (log, "_BACKLOG_COUNT", 2),
        (leader, "_CATCH_UP_LAG", 2),
        (shard, "_MAX_UNAPPLIED_COUNT", 4),
        (grants, "_BACKDATE_SHARE", 1.0),
        (Shard, "_has_entries_to_apply", has_entries_unless_stalled),
        (Group, "_blocks_election", count_blocked_elections),
    ):
        monkeypatch.setattr(target, name, value)
    run_seeds(100, 40)
    assert blocking_counts[True] > 0


@pytest.mark.parametrize("name", PLANTS)
def test_search_catches_a_planted_bug(name, monkeypatch):
    monkeypatch.setattr(*PLANTS[name])
    with pytest.raises(AssertionError):
        run_seeds(0, 60)


def test_disk_losses_before_the_apply_break_no_promise():
    assert run_seeds(0, 20, SlowApplySearch)["lose_disk_before_apply"] > 20


@pytest.mark.parametrize("name", SLOW_APPLY_PLANTS)
def test_search_catches_a_planted_acknowledgement_of_one_copy(name, monkeypatch):
    monkeypatch.setattr(*SLOW_APPLY_PLANTS[name])
    with pytest.raises(AssertionError, match="fewer than two copies"):
        run_seeds(0, 20, SlowApplySearch)
