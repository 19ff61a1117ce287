"""Turns tiles, drones, markers and findings into Foxglove's `SceneUpdate` messages."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Final, NamedTuple, Protocol

from foxglove import Context, channels, messages
from matplotlib.colors import to_rgb

from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.viewer.findings.records import KIND_COLORS, STATE_LABELS, FindingKind, FindingState
from tilemesh.viewer.markers import MARKER_COLORS, Marker

FRAME_ID: Final = "map"
_DRONE_COLOR: Final = "#00c2d6"
_SILENT_COLOR: Final = "#8d949e"
_POINT_SIZE_M: Final = 0.4
_FONT_SIZE_PX: Final = 14
_STAMP_STEP_S: Final = 1e-6
"""A deletion covers only earlier entities, and the mission time may stand still."""
_NO_ROTATION: Final = messages.Quaternion(w=1)


class Drone(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def position(self) -> Vector: ...
    @property
    def is_recent(self) -> bool: ...
    @property
    def is_verified(self) -> bool: ...


class Finding(Protocol):
    @property
    def id(self) -> str: ...
    @property
    def label(self) -> str: ...
    @property
    def kind(self) -> FindingKind: ...
    @property
    def position(self) -> Vector: ...
    @property
    def summary(self) -> str: ...
    @property
    def state(self) -> FindingState: ...


class _Point(NamedTuple):
    id: str
    position: Vector
    color: str
    label: str
    text: str = ""


class ScenePublisher:
    """Timestamps are mission times. Each floor has a topic, so that it can be hidden."""

    def __init__(self, context: Context, grid: TileGrid, floor_levels_m: Sequence[float]) -> None:
        def open_channel(topic: str) -> channels.SceneUpdateChannel:
            return channels.SceneUpdateChannel(topic, context=context)

        self._grid, self._floor_levels_m = grid, floor_levels_m
        self._floor_channels = [
            open_channel(f"/map/floor_{floor:02d}") for floor in range(len(floor_levels_m))
        ]
        self._point_channels = {
            name: open_channel(f"/{name}") for name in ("drones", "markers", "findings")
        }
        self._transforms = channels.FrameTransformChannel("/tf", context=context)
        self._notices = channels.LogChannel("/notices", context=context)
        self._sent_points: dict[str, list[_Point]] = {}
        self._stamps_s = dict.fromkeys(self._point_channels, -math.inf)

    def close(self) -> None:
        for channel in *self._floor_channels, *self._point_channels.values():
            channel.close()
        self._transforms.close()
        self._notices.close()

    def publish_frame(self, t: float) -> None:
        """Foxglove draws nothing in a frame that no transform names."""
        transform = messages.FrameTransform(
            timestamp=_convert_time(t),
            parent_frame_id="world",
            child_frame_id=FRAME_ID,
            translation=messages.Vector3(),
            rotation=_NO_ROTATION,
        )
        self._transforms.log(transform, log_time=convert_to_nanoseconds(t))

    def publish_notice(self, t: float, text: str) -> None:
        notice = messages.Log(
            timestamp=_convert_time(t), level=messages.LogLevel.Warning, message=text
        )
        self._notices.log(notice, log_time=convert_to_nanoseconds(t))

    def publish_tiles(self, t: float, models: Mapping[int, bytes]) -> None:
        """`models` has a GLB by tile, which is empty if the tile has no surface."""
        entities = defaultdict[int, list[messages.SceneEntity]](list)
        for tile, data in models.items():
            z_m = self._grid.get_tile_origin(tile)[2] + self._grid.tile_size_m[2] / 2
            floor = bisect.bisect(self._floor_levels_m[1:], z_m)
            model = messages.ModelPrimitive(
                pose=_create_pose((0, 0, 0)),
                scale=messages.Vector3(x=1, y=1, z=1),
                media_type="model/gltf-binary",
                data=data,
            )
            entities[floor].append(_create_entity(t, f"tile {tile}", models=[model] * bool(data)))
        for floor, floor_entities in entities.items():
            update = messages.SceneUpdate(entities=floor_entities)
            self._floor_channels[floor].log(update, log_time=convert_to_nanoseconds(t))

    def publish_drones(self, t: float, drones: Iterable[Drone]) -> None:
        points = []
        for drone in drones:
            doubts = ["silent"] * (not drone.is_recent) + ["unverified"] * (not drone.is_verified)
            color = _SILENT_COLOR if doubts else _DRONE_COLOR
            points.append(_Point(drone.name, drone.position, color, ", ".join(doubts)))
        self._publish_points("drones", t, points)

    def publish_markers(self, t: float, markers: Iterable[Marker]) -> None:
        points = [
            _Point(f"{marker.id}-{index}", v.position, MARKER_COLORS[v.kind], v.label, v.text)
            for marker in markers
            for index, v in enumerate(marker.list_versions())
        ]
        self._publish_points("markers", t, points)

    def publish_findings(self, t: float, findings: Iterable[Finding]) -> None:
        points = [
            _Point(f.id, f.position, KIND_COLORS[f.kind], _label_finding(f), f.summary)
            for f in findings
            if f.state != "rejected"
        ]
        self._publish_points("findings", t, points)

    def forget_points(self) -> None:
        """Make the next calls send their points, also if those have not changed."""
        self._sent_points.clear()

    def _publish_points(self, name: str, t: float, points: list[_Point]) -> None:
        """Each message replaces all points, so that it is right after a seek too."""
        if points == self._sent_points.get(name):
            return
        self._sent_points[name] = points
        t = self._stamps_s[name] = max(t, self._stamps_s[name] + _STAMP_STEP_S)
        deletion = messages.SceneEntityDeletion(
            timestamp=_convert_time(t), type=messages.SceneEntityDeletionType.All
        )
        update = messages.SceneUpdate(
            deletions=[deletion], entities=[_create_point_entity(t, point) for point in points]
        )
        self._point_channels[name].log(update, log_time=convert_to_nanoseconds(t))


def convert_to_nanoseconds(t: float) -> int:
    return round(t * 1e9)


def _label_finding(finding: Finding) -> str:
    """The many voids that nobody has reviewed would hide the map."""
    is_open_void = (finding.kind, finding.state) == ("void", "open")
    return "" if is_open_void else f"{finding.label}: {STATE_LABELS[finding.state]}"


def _convert_time(t: float) -> messages.Timestamp:
    return messages.Timestamp(*divmod(convert_to_nanoseconds(t), 10**9))


def _create_pose(position: Sequence[float]) -> messages.Pose:
    x, y, z = position
    return messages.Pose(position=messages.Vector3(x=x, y=y, z=z), orientation=_NO_ROTATION)


def _create_entity(t: float, entity_id: str, **primitives: Any) -> messages.SceneEntity:
    return messages.SceneEntity(
        timestamp=_convert_time(t), frame_id=FRAME_ID, id=entity_id, **primitives
    )


def _create_point_entity(t: float, point: _Point) -> messages.SceneEntity:
    red, green, blue = to_rgb(point.color)
    color, (x, y, z) = messages.Color(r=red, g=green, b=blue, a=1), point.position
    size = messages.Vector3(x=_POINT_SIZE_M, y=_POINT_SIZE_M, z=_POINT_SIZE_M)
    label = messages.TextPrimitive(
        pose=_create_pose((x, y, z + _POINT_SIZE_M)),
        billboard=True,
        font_size=_FONT_SIZE_PX,
        scale_invariant=True,
        color=color,
        text=point.label,
    )
    return _create_entity(
        t,
        point.id,
        spheres=[messages.SpherePrimitive(pose=_create_pose((x, y, z)), size=size, color=color)],
        texts=[label] * bool(point.label),
        metadata=[messages.KeyValuePair(key="text", value=point.text)] * bool(point.text),
    )
