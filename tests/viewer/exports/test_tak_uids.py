"""TAK's items keep their uids when `tilemesh view` takes over from the live page."""

import msgspec

from testbed.viewer.clients import MARKER, create_client
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.tak.bridge import TabletReader


def test_uids_do_not_depend_on_the_server(run_directory):
    client, reader = create_client(run_directory), TabletReader("http://127.0.0.1:8000")
    tablet_map = client.app.state.tablet_map
    tablet_map.annotations.write_georeference(1, Georeference(41, 28, None, 0))
    client.post("/api/markers", json=MARKER)
    reader._fetch = lambda path, kind: (
        msgspec.json.decode(client.get(f"/api/{path}").content, type=kind),
        False,
    )
    expected = reader.read_items()
    tablet_map.mission_id += "-finished"
    assert reader.read_items() == expected
    assert any("-marker-" in uid for uid in expected)
