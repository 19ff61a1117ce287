"""Polls a tablet's HTTP API, and serves its scene to Foxglove over a WebSocket on loopback."""

import threading
import time
from typing import Final

import foxglove
import msgspec
from foxglove.websocket import Capability, ChannelView, Client, ServerListener, StatusLevel

from tilemesh.protocol.geometry import TILE_CELLS, TileGrid, Vector
from tilemesh.viewer.api.tiles import MAX_BATCH_TILE_COUNT, decode_surfaces
from tilemesh.viewer.client import READ_ERRORS, TabletClient
from tilemesh.viewer.exports.meshes import encode_glb
from tilemesh.viewer.foxglove.scene import ScenePublisher, convert_to_nanoseconds
from tilemesh.viewer.latest_values import LatestValues, Revision
from tilemesh.viewer.markers import DeletedMarker, Marker
from tilemesh.viewer.tak.events import Drone, Finding

POLL_INTERVAL_S: Final = 0.5
_FINDINGS_INTERVAL_S: Final = 5.0
_STATUS_ID: Final = "tablet"


class _Floor(msgspec.Struct):
    level_m: float


class _Layout(msgspec.Struct):
    mission_id: str
    origin: Vector
    tile_shape: tuple[int, int, int]
    tile_size_m: Vector
    floors: list[_Floor]


class _Status(msgspec.Struct):
    mission_id: str
    t: float
    tile_versions: list[int]
    tile_sequences: list[int]
    unverified_tiles: set[int]
    drones: list[Drone]
    markers: list[Marker]
    may_lack_markers: bool


class FoxgloveBridge(ServerListener):
    """The server has no access control, and therefore listens on 127.0.0.1 only."""

    def __init__(self, client: TabletClient, port: int) -> None:
        self._client, self._context = client, foxglove.Context()
        self._has_new_subscriber = threading.Event()
        self._session: _Session | None = None
        try:
            self._server = foxglove.start_server(
                name="Tilemesh",
                port=port,
                capabilities=[Capability.Time],
                server_listener=self,
                context=self._context,
            )
        except RuntimeError as error:
            raise ValueError(f"cannot listen on port {port}: {error}") from error
        self.url = f"ws://127.0.0.1:{self._server.port}"

    def on_subscribe(self, client: Client, channel: ChannelView) -> None:
        self._has_new_subscriber.set()

    def close(self) -> None:
        self._server.stop()

    def forward_scene(self) -> str:
        """Run one round, and return a description of its outcome."""
        try:
            status = self._client.fetch_json("status?accepts_rollback=true", _Status)[0]
            if self._session is None or self._session.mission_id != status.mission_id:
                self._start_session()
            assert self._session is not None
            if self._has_new_subscriber.is_set():
                self._has_new_subscriber.clear()
                self._session.forget_scene()
            self._server.broadcast_time(convert_to_nanoseconds(status.t))
            self._session.publish_scene(status)
        except READ_ERRORS as error:
            outcome = f"Waiting for the tablet, so the scene is not current: {error}"
            self._server.publish_status(outcome, StatusLevel.Error, _STATUS_ID)
            return outcome
        if status.may_lack_markers:
            self._server.publish_status("Markers may be missing", StatusLevel.Warning, _STATUS_ID)
        elif count := len(status.unverified_tiles):
            text = f"{count} tiles are missing or outdated, since their drones do not answer"
            self._server.publish_status(text, StatusLevel.Warning, _STATUS_ID)
        else:
            self._server.remove_status([_STATUS_ID])
        return f"Open this connection in Foxglove: {self.url}"

    def _start_session(self) -> None:
        """A new session id makes Foxglove discard the previous mission's entities."""
        layout = self._client.fetch_json("layout", _Layout)[0]
        if self._session:
            self._session.publisher.close()
        self._server.clear_session(layout.mission_id)
        self._session = _Session(self._client, self._context, layout)


class _Session:
    """What has been sent of one mission."""

    def __init__(self, client: TabletClient, context: foxglove.Context, layout: _Layout) -> None:
        self._client, self.mission_id = client, layout.mission_id
        grid = TileGrid(layout.origin, layout.tile_shape, layout.tile_size_m[0] / TILE_CELLS[0])
        self.publisher = ScenePublisher(context, grid, [floor.level_m for floor in layout.floors])
        self._models: dict[int, tuple[tuple[int, int], bytes]] = {}
        """By tile, the sequence and version of its view, and its GLB."""
        self._unsent_tiles: set[int] = set()
        self._findings_key: object = None
        self._markers, self._findings = (
            LatestValues[Marker](),
            LatestValues[Finding](keeps_deletions=False),
        )

    def forget_scene(self) -> None:
        self._unsent_tiles, self._findings_key = set(self._models), None
        self.publisher.forget_points()

    def publish_scene(self, status: _Status) -> None:
        t, publisher = status.t, self.publisher
        publisher.publish_frame(t)
        publisher.publish_drones(t, status.drones)
        self._publish_markers(status)
        if (key := time.monotonic() // _FINDINGS_INTERVAL_S) != self._findings_key:
            self._publish_findings(t)
            self._findings_key = key
        self._publish_tiles(t)
        keys = dict(enumerate(zip(status.tile_sequences, status.tile_versions, strict=True)))
        tiles = [n for n, key in keys.items() if key != self._models.get(n, ((0, 0),))[0]]
        tiles = [tile for tile in tiles if tile not in status.unverified_tiles]
        for start in range(0, len(tiles), MAX_BATCH_TILE_COUNT):
            query = "&".join(f"tile={tile}" for tile in tiles[start:][:MAX_BATCH_TILE_COUNT])
            for tile, surface in decode_surfaces(self._client.fetch_bytes(f"surfaces?{query}")[0]):
                self._models[tile] = keys[tile], encode_glb(surface)
                self._unsent_tiles.add(tile)
            self._publish_tiles(t)

    def _publish_markers(self, status: _Status) -> None:
        deleted = self._client.fetch_json("deleted-markers", list[DeletedMarker])[0]
        revisions = [Revision[Marker](str(m.id), m.revision, m) for m in status.markers]
        revisions += (Revision(str(m.id), m.revision, None) for m in deleted)
        markers = self._markers.merge_answer(revisions, status.may_lack_markers)
        self.publisher.publish_markers(status.t, list(filter(None, markers.values())))

    def _publish_findings(self, t: float) -> None:
        listed, is_partial = self._client.fetch_json("findings", list[Finding])
        people = (
            Revision(f.id, f.decided_s or 0, None if f.state == "rejected" else f)
            for f in listed
            if f.kind == "person"
        )
        known_people = filter(None, self._findings.merge_answer(people, is_partial).values())
        self.publisher.publish_findings(
            t, [*known_people, *(f for f in listed if f.kind == "void")]
        )

    def _publish_tiles(self, t: float) -> None:
        self.publisher.publish_tiles(t, {n: self._models[n][1] for n in sorted(self._unsent_tiles)})
        self._unsent_tiles.clear()
