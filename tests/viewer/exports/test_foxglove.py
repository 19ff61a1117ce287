"""Reads the MCAP export with the format's own reader, and the live scene as a WebSocket client."""

import base64
import io
import json
import struct
import time
from collections import defaultdict
from contextlib import closing

import numpy as np
import pytest
import trimesh
from google.protobuf import descriptor_pb2, message_factory
from mcap.reader import make_reader
from websockets.sync.client import connect

from testbed.browser import TIMEOUT_S, serve_finished_run
from testbed.viewer.clients import MARKER, create_client
from tilemesh.viewer.client import TabletClient
from tilemesh.viewer.exports import export_map
from tilemesh.viewer.foxglove.bridge import FoxgloveBridge

MESSAGE_DATA = 1
"""The opcode of the WebSocket protocol."""


class Scene:
    """The entities that Foxglove holds after the messages so far, by topic and id."""

    def __init__(self):
        self.entities = defaultdict(dict)
        self._classes = {}

    def add_message(self, topic, schema_name, schema, data):
        if schema_name not in self._classes:
            files = descriptor_pb2.FileDescriptorSet.FromString(schema).file
            self._classes[schema_name] = message_factory.GetMessages(files)[schema_name]
        message = self._classes[schema_name].FromString(data)
        if schema_name == "foxglove.SceneUpdate":
            if message.deletions:
                self.entities[topic].clear()
            self.entities[topic] |= {entity.id: entity for entity in message.entities}

    def list_vertices(self):
        """Foxglove turns a glTF model by 90 degrees about x."""
        meshes = [
            trimesh.load_mesh(io.BytesIO(model.data), "glb", process=False)
            for entities in self.entities.values()
            for entity in entities.values()
            for model in entity.models
        ]
        points = np.concatenate([np.empty((0, 3)), *(mesh.vertices for mesh in meshes)])
        return sort_points(points[:, [0, 2, 1]] * (1, -1, 1))

    def get_positions(self, topic):
        points = {key: e.spheres[0].pose.position for key, e in self.entities[topic].items()}
        return {key: [point.x, point.y, point.z] for key, point in points.items()}


def sort_points(points):
    return np.unique(np.float32(points), axis=0)


def play_recording(path, start_s=0, end_s=1e6):
    scene = Scene()
    with path.open("rb") as file:
        reader = make_reader(file, validate_crcs=True)
        for schema, channel, message in reader.iter_messages(None, start_s * 1e9, end_s * 1e9):
            scene.add_message(channel.topic, schema.name, schema.data, message.data)
    return scene


def read_true_vertices(run_directory, at_s=None):
    (path,) = export_map(run_directory, run_directory / "map.ply", at_s)
    return sort_points(trimesh.load_mesh(path, process=False).vertices)


def check_final_scene(scene, run_directory):
    client = create_client(run_directory)
    assert np.array_equal(scene.list_vertices(), read_true_vertices(run_directory))
    drones, findings = (
        client.get("/api/status").json()["drones"],
        client.get("/api/findings").json(),
    )
    assert scene.get_positions("/drones") == {drone["name"]: drone["position"] for drone in drones}
    assert scene.get_positions("/findings") == {item["id"]: item["position"] for item in findings}
    assert findings
    (marker,) = scene.entities["/markers"].values()
    assert (marker.texts[0].text, marker.metadata[0].value) == ("Victim 1", MARKER["text"])


def test_recording_plays_the_mission_and_ends_with_the_whole_scene(run_directory, tmp_path):
    client = create_client(run_directory)
    client.post("/api/markers", json=MARKER).raise_for_status()
    (path,) = export_map(run_directory, tmp_path / "mission.mcap")
    check_final_scene(play_recording(path), run_directory)
    end_s = client.get("/api/status").json()["t"]
    final_vertices = play_recording(path, start_s=end_s - 0.01).list_vertices()
    assert np.array_equal(final_vertices, read_true_vertices(run_directory))
    early = play_recording(path, end_s=20)
    counts = [len(read_true_vertices(run_directory, at_s)) for at_s in (14, 20)]
    assert 0 < counts[0] <= len(early.list_vertices()) <= counts[1] < len(final_vertices)
    assert early.entities["/drones"]
    assert not early.entities["/markers"]


def test_recording_of_one_floor_is_refused(run_directory, tmp_path):
    with pytest.raises(ValueError, match="each floor has a topic"):
        export_map(run_directory, tmp_path / "mission.mcap", floor=0)
    assert list(tmp_path.glob("*.mcap")) == []


def receive_scene(bridge, is_complete):
    """Subscribe to all topics, and run the bridge's rounds until `is_complete(scene)`."""
    scene, channels = Scene(), {}
    with connect(bridge.url, subprotocols=["foxglove.sdk.v1"], max_size=None, proxy=None) as socket:
        while not is_complete(scene):
            try:
                message = socket.recv(timeout=0.2)
            except TimeoutError:
                assert bridge.forward_scene().startswith("Open this connection")
                continue
            if isinstance(message, bytes) and message[0] == MESSAGE_DATA:
                channel = channels[struct.unpack_from("<I", message, 1)[0]]
                schema = base64.b64decode(channel["schema"])
                scene.add_message(channel["topic"], channel["schemaName"], schema, message[13:])
            elif isinstance(message, str) and (body := json.loads(message))["op"] == "advertise":
                channels |= {channel["id"]: channel for channel in body["channels"]}
                items = [{"id": c["id"], "channelId": c["id"]} for c in body["channels"]]
                socket.send(json.dumps({"op": "subscribe", "subscriptions": items}))
    return scene


def test_each_live_client_gets_the_whole_scene_and_later_markers(run_directory):
    vertex_count = len(read_true_vertices(run_directory))
    deadline = time.monotonic() + TIMEOUT_S

    def is_complete(scene, topics=("/drones", "/findings")):
        assert time.monotonic() < deadline
        has_points = all(scene.entities[topic] for topic in topics)
        return has_points and len(scene.list_vertices()) == vertex_count

    with (
        serve_finished_run(run_directory) as url,
        closing(FoxgloveBridge(TabletClient(url), 0)) as bridge,
    ):
        assert not receive_scene(bridge, is_complete).entities["/markers"]
        create_client(run_directory).post("/api/markers", json=MARKER).raise_for_status()
        topics = "/drones", "/findings", "/markers"
        check_final_scene(receive_scene(bridge, lambda s: is_complete(s, topics)), run_directory)
        with pytest.raises(ValueError, match="cannot listen on port"):
            FoxgloveBridge(TabletClient(url), int(bridge.url.rpartition(":")[2]))


def test_silent_tablet_is_reported(run_directory):
    with serve_finished_run(run_directory) as url:
        client = TabletClient(url)
    with closing(FoxgloveBridge(client, 0)) as bridge:
        assert bridge.forward_scene().startswith("Waiting for the tablet")
