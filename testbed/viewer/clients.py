"""HTTP clients of the tablet's API."""

from fastapi.testclient import TestClient

from tilemesh.viewer.app import create_app
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.endpoint import Endpoint
from tilemesh.viewer.tablet_map import TabletMap

ORIGIN = "http://127.0.0.1:8000"
MARKER = {"floor": 0, "position": [5, 5, 0], "kind": "victim", "text": "<b>助けて</b>\n'; --"}


def create_client(run_directory, token=None, clock=None):
    """The client calls the application directly and opens no socket."""
    tablet_map = TabletMap(find_tablet_directory(run_directory))
    return TestClient(create_app(tablet_map, Endpoint("127.0.0.1", 8000, token), clock), ORIGIN)
