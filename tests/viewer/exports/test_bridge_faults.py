"""TAK and Foxglove while markers are deleted, and while the tablet or the bridge restarts."""

import urllib.error
from contextlib import closing
from dataclasses import replace
from unittest import mock

import msgspec
import pytest
from foxglove import Context

from testbed.ports import reserve_port
from testbed.viewer.clients import MARKER, create_client
from testbed.viewer.tak import Subscriber, serve_tak
from tilemesh.protocol.geometry import TileGrid
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.client import TabletClient
from tilemesh.viewer.foxglove import scene
from tilemesh.viewer.foxglove.bridge import FoxgloveBridge
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.tak.bridge import TabletReader, TakConnection, forward_items

URL = "http://127.0.0.1:1/"


class FakeTablet:
    """Serves a run without a socket. `answers` replaces those of some paths."""

    def __init__(self, run_directory):
        self.store = AnnotationStore(find_tablet_directory(run_directory))
        self.store.write_georeference(1, Georeference(-43.5, 172.6, 17.5, 117.0))
        self.client, self.answers = create_client(run_directory), {}
        self.is_partial = self.has_silent_shard = False

    def fetch_bytes(self, path):
        if path == "status" and self.has_silent_shard:
            raise urllib.error.HTTPError(path, 503, "unverified tiles", None, None)
        name = path.partition("?")[0]
        data = self.answers.get(name) or self.client.get(f"/api/{path}").content
        if name == "status":
            status = msgspec.json.decode(data) | {"may_lack_markers": self.is_partial}
            data = msgspec.json.encode(status)
        return data, self.is_partial or (self.has_silent_shard and name == "findings")

    def read_answers(self):
        paths = "markers", "deleted-markers", "status"
        return {path: self.client.get(f"/api/{path}").content for path in paths}

    def add_marker(self, text):
        return self.client.post("/api/markers", json=MARKER | {"text": text}).json()["id"]


@pytest.fixture
def tablet(run_directory, monkeypatch):
    tablet = FakeTablet(run_directory)
    monkeypatch.setattr(TabletClient, "fetch_bytes", lambda _, path: tablet.fetch_bytes(path))
    return tablet


def list_texts(reader):
    items = (item for uid, item in reader.read_items().items() if item and "-marker-" in uid)
    return sorted(item.remarks.partition("\n")[0] for item in items)


def edit_markers(tablet, note_id, victim_id):
    tablet.client.put(f"/api/markers/{note_id}", json=MARKER | {"text": "Collapsing"})
    tablet.store.delete_marker(victim_id)


def test_rolled_back_tablet_restores_no_deleted_text_in_tak(tablet):
    reader, ids = TabletReader(URL), (tablet.add_marker("Safe"), tablet.add_marker("Trapped"))
    assert list_texts(reader) == ["Safe", "Trapped"]
    old_answers = tablet.read_answers()
    edit_markers(tablet, *ids)
    tablet.add_marker("Gas")
    assert list_texts(reader) == ["Collapsing", "Gas"]
    tablet.answers, tablet.is_partial = old_answers, True
    assert list_texts(reader) == ["Collapsing", "Gas"]


def test_tak_removes_a_marker_while_the_tablet_lacks_tiles_or_other_markers(tablet):
    reader, marker_id = TabletReader(URL), tablet.add_marker("Rescued")
    assert list_texts(reader) == ["Rescued"]
    tablet.has_silent_shard = tablet.is_partial = True
    tablet.store.delete_marker(marker_id)
    assert list_texts(reader) == []


@pytest.mark.parametrize("restarts_bridge", [False, True])
def test_later_tak_client_gets_no_deleted_victim(tablet, tmp_path, restarts_bridge):
    port, marker_id = reserve_port(), tablet.add_marker("Trapped")
    bridges = [
        (TabletReader(URL), TakConnection(f"tcp://127.0.0.1:{port}", None, None)) for _ in range(2)
    ]
    with serve_tak(tmp_path, port), closing(bridges[0][1]), closing(bridges[1][1]):
        first = Subscriber(port)
        with closing(first.socket):
            forward_items(*bridges[0])
            first.wait_for_event("detail[remarks='Trapped\nBy tablet.']")
            tablet.store.delete_marker(marker_id)
            tablet.add_marker("Gas")
            forward_items(*bridges[restarts_bridge])
            first.wait_for_event(f"detail/link[@uid='{first.list_events()[0].get('uid')}']")
            first.wait_for_event("detail[remarks='Gas\nBy tablet.']")
        later = Subscriber(port)
        with closing(later.socket):
            later.wait_for_event("detail[remarks='Gas\nBy tablet.']")
            assert not any(
                "Trapped" in e.findtext("detail/remarks", "") for e in later.list_events()
            )


@pytest.mark.parametrize("keyword", ["certificate", "ca"])
def test_bad_certificate_is_refused_with_its_option_and_format(tmp_path, keyword):
    (path := tmp_path / "client.p12").write_bytes(b"\x30\x82")
    paths = (path, None) if keyword == "certificate" else (None, path)
    with pytest.raises(ValueError, match=rf"--{keyword} .*client\.p12 must be a PEM file"):
        TakConnection("tls://127.0.0.1", *paths)


def test_foxglove_follows_markers_beside_a_silent_shard_and_reverts_none(tablet):
    def list_published_texts():
        assert bridge.forward_scene().startswith("Open this connection")
        return sorted(marker.text for marker in publish.call_args.args[1])

    with (
        closing(FoxgloveBridge(TabletClient(URL), 0)) as bridge,
        mock.patch.object(scene.ScenePublisher, "publish_markers") as publish,
    ):
        ids = tablet.add_marker("Safe"), tablet.add_marker("Trapped")
        assert list_published_texts() == ["Safe", "Trapped"]
        old_answers, tablet.has_silent_shard = tablet.read_answers(), True
        edit_markers(tablet, *ids)
        assert list_published_texts() == ["Collapsing"]
        tablet.answers, tablet.is_partial = old_answers, True
        assert list_published_texts() == ["Collapsing"]


def test_foxglove_deletion_is_later_than_its_entities_while_the_time_stands_still(tablet):
    """`SceneEntityDeletion` covers only entities with an earlier timestamp."""
    tablet.add_marker("Trapped")
    publisher = scene.ScenePublisher(Context(), TileGrid((0, 0, 0), (1, 1, 1)), [0.0])
    (marker,) = tablet.store.read_markers()
    with mock.patch.object(scene, "_convert_time", wraps=scene._convert_time) as convert_time:
        times_ns = []
        for markers in [marker], [replace(marker, text="Moved")], []:
            publisher.publish_markers(30.0, markers)
            times_ns.append(scene.convert_to_nanoseconds(convert_time.call_args.args[0]))
    publisher.close()
    assert times_ns[0] < times_ns[1] < times_ns[2] < times_ns[0] + 1e6


@pytest.mark.parametrize("confirmed_s", [50.0, 60.0])
def test_rejected_person_who_is_confirmed_returns_to_tak_while_answers_are_partial(
    tablet, confirmed_s
):
    """A decision's time is no revision: `view` stands still, and an older confirmation prevails."""

    def read_item(state, decided_s):
        person = {"id": "person-1", "label": "P1", "kind": "person", "floor": 0, "summary": ""}
        person |= {"position": (1, 1, 0), "state": state, "decided_s": decided_s}
        tablet.answers["findings"] = msgspec.json.encode([person])
        return next(item for uid, item in reader.read_items().items() if uid.endswith("person-1"))

    reader, tablet.is_partial = TabletReader(URL), True
    assert read_item("rejected", 60.0) is None
    assert read_item("confirmed", confirmed_s).callsign == "P1, floor 0"
