"""Swarms and stores with markers."""

import shutil
from contextlib import contextmanager

import httpx

from testbed.browser import TIMEOUT_S, is_serving, wait_until
from testbed.nodes.swarm import Swarm
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import DATABASE_NAME
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.marker_exchange import exchange_writes, open_annotations
from tilemesh.viewer.server import create_viewer_hook


class MarkerSwarm(Swarm):
    """Does in mission time what the live viewer does in wall time."""

    def __init__(self, path, *overrides):
        settings = "duration_s=900", "sensor.rate_hz=0.1", "swarm.drones=6", "swarm.replicas=5"
        super().__init__(path, *settings, *overrides)
        self.path = self.mission.directory.get_node_directory("tablet") / DATABASE_NAME
        self._stores = {}

    @property
    def operator_state(self):
        return self.get_node(TABLET_ID).operator_state

    @property
    def store(self):
        """That of the tablet's current boot."""
        state = self.operator_state
        return self._stores.setdefault(state, open_annotations(self.path.parent, state))

    def add_marker(self, text, key=None):
        return self.store.add_marker(self.now, 0, (4.0, 4.0, 0.0), "victim", text, key)

    def exchange_until(self, is_done, timeout_s=120):
        end_s = self.now + timeout_s
        while True:
            exchange_writes(self.store, self.operator_state)
            if is_done():
                return
            assert self.now < end_s
            self.run_for(1)

    def exchange_for(self, duration_s):
        end_s = self.now + duration_s
        self.exchange_until(lambda: self.now >= end_s)

    def wait_for_copies(self):
        def is_settled():
            state = self.operator_state.client.state
            is_numbered = all(marker.number for marker in self.store.read_markers())
            return is_numbered and self.store.read_writes().keys() <= state.saved_ids

        self.exchange_until(is_settled)
        self.exchange_for(0)

    def replace_tablet_disk(self, earlier_path=None):
        self.path.unlink(missing_ok=True)
        if earlier_path:
            shutil.copy(earlier_path, self.path)
        self.restart_node(TABLET_ID, wipes_disk=True)


@contextmanager
def serve_tablet(swarm, endpoint=None):
    endpoint, tablet = endpoint or create_endpoint(), swarm.get_node(TABLET_ID)
    stop_viewer = create_viewer_hook(endpoint)(tablet, swarm.path.parent, lambda: swarm.now)
    try:
        swarm.run_for(1)
        wait_until(lambda: is_serving(endpoint.url))
        with httpx.Client(base_url=endpoint.url, timeout=TIMEOUT_S, trust_env=False) as client:
            yield client
    finally:
        stop_viewer(False)
