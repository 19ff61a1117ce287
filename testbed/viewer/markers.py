"""Swarms and stores with markers."""

import shutil
from contextlib import contextmanager

import httpx
import pytest

from testbed.browser import TIMEOUT_S, is_serving, wait_until
from testbed.nodes.swarm import Swarm
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import create_viewer_hook


class MarkerSwarm(Swarm):
    """Does in mission time what the live viewer does in wall time."""

    def __init__(self, path, *overrides):
        settings = "duration_s=900", "sensor.rate_hz=0.1", "swarm.drones=6", "swarm.replicas=5"
        super().__init__(path, *settings, *overrides)
        directory = self.mission.directory.get_node_directory("tablet")
        self.store = AnnotationStore(directory, self.plan.mission_id)
        self.path = directory / DATABASE_NAME

    def add_marker(self, text, key=None):
        return self.store.add_marker(self.now, 0, (4.0, 4.0, 0.0), "victim", text, key)

    def exchange_until(self, is_done, timeout_s=120):
        end_s = self.now + timeout_s
        while True:
            backup = self.get_node(TABLET_ID).marker_backup
            records, copied_records = backup.state
            backup.stored_records = self.store.read_records()
            self.store.merge_records([*records.values(), *backup.received_records], copied_records)
            backup.merged_records = backup.received_records
            if is_done():
                return
            assert self.now < end_s
            self.run_for(1)

    def exchange_for(self, duration_s):
        end_s = self.now + duration_s
        self.exchange_until(lambda: self.now >= end_s)

    def wait_for_copies(self):
        self.exchange_until(lambda: not self.store.read_marker_list().uncopied_ids)

    def replace_tablet_disk(self, earlier_path=None):
        self.path.unlink()
        if earlier_path:
            shutil.copy(earlier_path, self.path)
        self.restart_node(TABLET_ID, wipes_disk=True)
        self.store.reserve_numbers(self.now)


@contextmanager
def serve_tablet(swarm):
    endpoint, tablet = create_endpoint(), swarm.get_node(TABLET_ID)
    stop_viewer = create_viewer_hook(endpoint)(tablet, swarm.path.parent, lambda: swarm.now)
    try:
        swarm.run_for(1)
        wait_until(lambda: is_serving(endpoint.url))
        with httpx.Client(base_url=endpoint.url, timeout=TIMEOUT_S, trust_env=False) as client:
            yield client
    finally:
        stop_viewer(False)


@pytest.fixture
def stores(tmp_path):
    """Two disks with marker 1. The first has restarted at 60 s since, and has edited it."""
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
    first, second = AnnotationStore(tmp_path / "first"), AnnotationStore(tmp_path / "second")
    first.add_marker(30, 0, (1, 1, 0), "victim", "one person")
    shutil.copy(first.directory / DATABASE_NAME, second.directory)
    first.reserve_numbers(60)
    first.update_marker(1, text="safe")
    record_copies(first)
    return first, second


def record_copies(store):
    store.merge_records([], frozenset(store.read_records().values()))


def merge_stores(source, destination):
    destination.merge_records(source.read_records().values(), frozenset())
    return [marker.text for marker in destination.read_markers()]
