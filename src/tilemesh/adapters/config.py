"""The devices file of `tilemesh node --devices`: every key with its default and its range."""

import ipaddress
import json
import re
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import read_document
from tilemesh.scenario.schema import Angle, Point, Section
from tilemesh.scenario.schema_errors import describe_schema_error

Timeout = Annotated[float, Meta(ge=0.2, le=600)]
Offset = Annotated[float, Meta(ge=-1, le=1)]
Mount = tuple[Offset, Offset, Offset, Angle, Angle, Angle]

_CONNECTION: Final = re.compile(r"(udpin|udpout|tcp):[\w.-]+:(\d{1,5})|/dev/[\w./-]+", re.ASCII)
_TOPIC: Final = re.compile(r"(/[A-Za-z_]\w*)+", re.ASCII)


class RadioConfig(Section, frozen=True):
    kind: Literal["udp"]
    broadcast_address: str | None = None
    """With one, a beacon is one datagram instead of one for each node."""
    emulates_air: bool = False
    """Drops frames by the scenario's `radio.loss` and `radio.range_m`. Off by default, since a real
    link has its own losses; set it on a bench. See journal/runtime/decisions/adapters.md."""


class FrameConfig(Section, frozen=True):
    """The local frame of the autopilot and of the pose topic, in the mission's coordinates."""

    origin: Point
    heading_deg: Angle
    """The bearing of the mission's +y, clockwise from the autopilot's north."""


class FlightConfig(Section, frozen=True):
    kind: Literal["mavlink"]
    connection: str
    baud: Annotated[int, Meta(ge=9600, le=12_000_000)] = 921_600
    system_id: Annotated[int, Meta(ge=1, le=255)] = 1
    timeout_s: Timeout = 1.0
    """Without a new pose for this long, the drone lands."""


class SensorConfig(Section, frozen=True):
    kind: Literal["ros2"]
    depth_topic: str
    camera_info_topic: str
    pose_topic: str
    color_topic: str | None = None
    thermal_topic: str | None = None
    thermal_info_topic: str | None = None
    thermal_unit: Literal["centikelvin", "kelvin", "celsius"] | None = None
    thermal_mount: Mount | None = None
    """None: that of the depth camera."""
    pose_type: Literal["PoseStamped", "Odometry"] = "PoseStamped"
    camera_mount: Mount = (0, 0, 0, 0, 0, 0)
    domain_id: Annotated[int, Meta(ge=0, le=232)] = 0
    interface: str = "127.0.0.1"
    is_reliable: bool = False
    """Requests lost fragments of images again. Off by default, since it matches no best-effort
    publisher; set it if large images arrive rarely. See journal/runtime/decisions/adapters.md."""
    timeout_s: Timeout = 3.0
    """Without a frame for this long, the drone lands."""


class DevicesConfig(Section, frozen=True):
    """A tablet uses only `radio`."""

    radio: RadioConfig
    frame: FrameConfig | None = None
    flight: FlightConfig | None = None
    sensor: SensorConfig | None = None
    startup_timeout_s: Timeout = 15.0


def load_devices(path: Path) -> DevicesConfig:
    """Raise `ScenarioError`, with the file and the key, for all bad input."""
    try:
        config = msgspec.convert(read_document(path), DevicesConfig)
    except msgspec.ValidationError as error:
        problem = describe_schema_error(str(error), DevicesConfig)
        raise ScenarioError(f"{path}: {problem}") from error
    if problems := _list_problems(config):
        raise ScenarioError(f"{path}: {problems[0]}")
    return config


def format_devices(config: DevicesConfig) -> str:
    """Return TOML, whose scalars and arrays are written as in JSON."""
    tables = msgspec.to_builtins(config)
    lines = [f"startup_timeout_s = {tables.pop('startup_timeout_s')}"]
    for name, table in tables.items():
        if table is not None:
            lines += "", f"[{name}]"
            lines += (f"{k} = {json.dumps(v)}" for k, v in table.items() if v is not None)
    return "\n".join(lines) + "\n"


def _list_problems(config: DevicesConfig) -> list[str]:
    problems, addresses = [], {"radio.broadcast_address": config.radio.broadcast_address}
    if flight := config.flight:
        # pymavlink would also read a log, or execute a file, of such a name.
        match = _CONNECTION.fullmatch(flight.connection)
        if match is None or not 0 < int(match[2] or 1) < 65_536:
            problems.append(
                f"flight.connection is {flight.connection!r}; expected udpin:ADDRESS:PORT, "
                "udpout:ADDRESS:PORT, tcp:ADDRESS:PORT or a serial port in /dev"
            )
    if sensor := config.sensor:
        addresses["sensor.interface"] = sensor.interface
        keys = "thermal_topic", "thermal_info_topic", "thermal_unit"
        if 0 < len(missing := [key for key in keys if getattr(sensor, key) is None]) < len(keys):
            problems.append(f"missing key sensor.{missing[0]}, which a thermal camera needs")
        problems += [
            f"sensor.{key} is {topic!r}; expected an absolute ROS name, such as /camera/image"
            for key, topic in msgspec.structs.asdict(sensor).items()
            if key.endswith("_topic") and topic is not None and not _TOPIC.fullmatch(topic)
        ]
    for key, address in addresses.items():
        try:
            ipaddress.IPv4Address("0.0.0.0" if address is None else address)
        except ValueError:
            problems.append(f"{key} is {address!r}; expected an IPv4 address")
    return problems
