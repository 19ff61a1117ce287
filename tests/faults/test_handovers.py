"""A sample of the search across sorties, and the errors that it must find."""

from unittest import mock

import pytest

from testbed.faults.handovers import MUTATIONS, find_violations


@pytest.mark.parametrize("seed", [2, 15])
def test_last_map_has_every_acknowledged_delta_once(tmp_path, seed):
    assert find_violations(seed, tmp_path) == []


@pytest.mark.parametrize(
    ("name", "seed", "expected"),
    [
        ("records_are_not_rebuilt", 15, "but the last sortie lacks it"),
        ("manifest_is_ignored", 15, "was applied in two sorties"),
        ("deltas_are_not_offered", 2, "but the last sortie lacks it"),
    ],
)
def test_search_finds_a_planted_error(tmp_path, name, seed, expected):
    with mock.patch.object(*MUTATIONS[name]):
        assert any(expected in text for text in find_violations(seed, tmp_path))
