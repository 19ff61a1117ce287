from collections import Counter

import pytest

from testbed.replication.recovery_search import RecoverySearch
from tilemesh.replication.admission import writes
from tilemesh.replication.restore.restorer import Restorer
from tilemesh.replication.storage.tiles import TileStore
from tilemesh.replication.wire import CopyReport


@pytest.mark.parametrize("first_seed", [0, 4, 8])
def test_recoveries_lose_nothing_that_a_disk_holds(first_seed):
    searches = map(RecoverySearch, range(first_seed, first_seed + 4))
    counts = sum((search.run() for search in searches), Counter())
    assert counts["restored"] > 0


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (Restorer, "poll", lambda self, now: None),
        (TileStore, "set_epoch", lambda self, tile, epoch: None),
        (CopyReport, "state", property(lambda report: (report.sender.node_id, report.log_end[0]))),
        (writes, "replace_epoch", lambda version, epoch: version),
    ],
)
def test_search_finds_injected_bug(monkeypatch, target, name, replacement):
    monkeypatch.setattr(target, name, replacement)
    with pytest.raises(AssertionError):
        all(RecoverySearch(seed).run() for seed in range(100))
