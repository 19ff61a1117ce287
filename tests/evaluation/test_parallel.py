import multiprocessing
import os

import pytest

from tilemesh.evaluation.parallel import count_usable_cores, limit_workers, map_in_workers
from tilemesh.scenario.errors import ScenarioError


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_results_come_in_order_from_workers_that_then_end(monkeypatch):
    monkeypatch.setenv("TILEMESH_WORKERS", "2")
    children = set(multiprocessing.active_children())
    results = list(map_in_workers(lambda task: (task, os.getpid()), range(100), chunk_size=3))
    assert [task for task, _ in results] == list(range(100))
    assert os.getpid() not in {process_id for _, process_id in results[1:]}
    assert set(multiprocessing.active_children()) <= children
    with limit_workers(1):
        assert set(map_in_workers(lambda _: os.getpid(), range(100))) == {os.getpid()}


def test_bad_worker_setting_is_named(monkeypatch):
    monkeypatch.setenv("TILEMESH_WORKERS", "many")
    with pytest.raises(ScenarioError, match="TILEMESH_WORKERS"):
        count_usable_cores()
