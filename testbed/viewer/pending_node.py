"""A live server whose writes a quorum confirms only when the test says so."""

import math
from contextlib import contextmanager
from types import SimpleNamespace

from tilemesh.protocol.mission import Sortie
from tilemesh.replication.registers.client import ClientState
from tilemesh.viewer.annotations import DATABASE_NAME, AnnotationStore
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import start_live_viewer


@contextmanager
def serve_pending_node(run_directory):
    def confirm_writes():
        state.client.state = ClientState({}, frozenset(store.read_writes()), 0.0)

    def wipe_annotations():
        state.client.state = ClientState({}, frozenset(), 0.0)
        with store._file._lock_directory():
            (store.directory / DATABASE_NAME).unlink()

    client = SimpleNamespace(state=ClientState({}, frozenset(), 0.0))
    state = SimpleNamespace(client=client, mission_id=None, boot_id=1)
    state.sortie, state.closing_s = Sortie(), math.inf
    state.tablet_number, state.tablet_count = 0, 1
    store, endpoint = AnnotationStore(run_directory / "nodes/tablet"), create_endpoint()
    arguments = store.directory, print, lambda: 0.0, endpoint.host, endpoint.port
    viewer = start_live_viewer(*arguments, operator_state=state)
    try:
        yield SimpleNamespace(
            url=endpoint.url,
            store=store,
            confirm_writes=confirm_writes,
            wipe_annotations=wipe_annotations,
        )
    finally:
        viewer.stop()
