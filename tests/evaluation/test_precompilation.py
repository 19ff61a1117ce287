"""A first mission's compilation runs beside its set-up, and counts only once it is complete."""

import multiprocessing
import signal

import pytest

from tilemesh.evaluation import precompilation
from tilemesh.scenario.errors import ScenarioError


def wait_forever():
    signal.pause()


def return_at_once():
    pass


@pytest.fixture
def marker(tmp_path, monkeypatch):
    monkeypatch.setattr(precompilation, "count_usable_cores", lambda: 2)
    monkeypatch.setattr(precompilation, "get_compilation_marker", lambda: tmp_path / "marker")
    for name in vars(precompilation):
        if name.lstrip("_").startswith("load_") and name.endswith("_kernels"):
            monkeypatch.setattr(precompilation, name, return_at_once)
    return tmp_path / "marker"


def test_bad_input_ends_the_compilation_and_leaves_it_to_the_next_mission(marker, monkeypatch):
    monkeypatch.setattr(precompilation, "load_geometry_kernels", wait_forever)
    children = multiprocessing.active_children()
    with pytest.raises(ScenarioError), precompilation.compile_in_background():
        raise ScenarioError("bad building")
    assert not marker.exists()
    assert multiprocessing.active_children() == children


def test_completed_compilation_is_not_repeated(marker):
    children = multiprocessing.active_children()
    for expects_workers in (True, False):
        with precompilation.compile_in_background():
            assert (multiprocessing.active_children() != children) == expects_workers
