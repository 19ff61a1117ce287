import pytest

from tests.replication.plants import PLANTS
from tests.replication.search import run_seeds


def test_random_faults_break_no_promise():
    counts = run_seeds(0, 60)
    for name in ("wipe", "roll_back", "crash_at_sync", "destroy", "replacements", "repairs"):
        assert counts[name] > 0, name
    assert min(counts["applied"], counts["duplicates_suppressed"], counts["refused"]) > 50


@pytest.mark.parametrize("name", PLANTS)
def test_search_catches_a_planted_bug(name, monkeypatch):
    monkeypatch.setattr(*PLANTS[name])
    with pytest.raises(AssertionError):
        run_seeds(0, 60)
