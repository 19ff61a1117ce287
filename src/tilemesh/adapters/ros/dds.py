"""ROS 2 topics on Cyclone DDS.

ROS names the topic /a/b as rt/a/b, and the type p/msg/T as p::msg::dds_::T_. The definitions of the
messages and their CDR encoding come from rosbags, whose arrays need no Python object per pixel.
"""

import ipaddress
from functools import cache
from typing import Any, Final

from cyclonedds.core import DDSException, Policy, Qos
from cyclonedds.domain import Domain, DomainParticipant
from cyclonedds.idl import make_idl_struct, types
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader
from cyclonedds.topic import Topic
from rosbags.interfaces import Nodetype
from rosbags.serde import SerdeError
from rosbags.typesys import Stores, get_typestore

from tilemesh.adapters.errors import DeviceError

TYPESTORE: Final = get_typestore(Stores.ROS2_JAZZY)
"""The messages that are used here have been the same in every ROS 2 release since Foxy."""
IMAGE: Final = "sensor_msgs/msg/Image"
CAMERA_INFO: Final = "sensor_msgs/msg/CameraInfo"
POSE_TYPES: Final = {
    "PoseStamped": "geometry_msgs/msg/PoseStamped",
    "Odometry": "nav_msgs/msg/Odometry",
}
MAX_PARTICIPANT_COUNT: Final = 119
"""More would use the ports of the next domain."""

_RELIABILITY_POLICY_ID: Final = 11
_DOMAIN_XML: Final = """<CycloneDDS><Domain Id="any">
<General>
  <Interfaces><NetworkInterface address="{interface}"/></Interfaces>
  <AllowMulticast>{multicast}</AllowMulticast>
</General>
<Discovery>
  <ParticipantIndex>auto</ParticipantIndex>
  <MaxAutoParticipantIndex>{max_index}</MaxAutoParticipantIndex>
  <LeaseDuration>{lease_s}s</LeaseDuration>
  <Peers><Peer Address="{interface}"/></Peers>
</Discovery>
<Internal><SocketReceiveBufferSize max="16MB"/></Internal>
</Domain></CycloneDDS>"""


class Participant:
    """On a loopback `interface`, discovery is unicast, and nothing leaves this computer."""

    def __init__(self, domain_id: int, interface: str, lease_s: int = 10) -> None:
        """Peers forget it after `lease_s` of silence. The default is that of Cyclone DDS."""
        try:
            self._domain = _create_domain(domain_id, interface, lease_s)
            self._participant = DomainParticipant(domain_id)
        except DDSException as error:
            raise DeviceError(
                f"sensor.interface: cannot join DDS domain {domain_id} on {interface}, which must "
                f"be an address of this computer: {error}"
            ) from error

    def subscribe(
        self, topic: str, type_name: str, depth: int, is_reliable: bool
    ) -> "Subscription":
        return Subscription(self._create_entity(DataReader, topic, type_name, depth, is_reliable))

    def advertise(self, topic: str, type_name: str, is_reliable: bool = True) -> "Publisher":
        return Publisher(
            self._create_entity(DataWriter, topic, type_name, 5, is_reliable), type_name
        )

    def _create_entity(
        self, entity_class: Any, topic: str, type_name: str, depth: int, is_reliable: bool
    ) -> Any:
        qos = Qos(
            Policy.Reliability.Reliable(0) if is_reliable else Policy.Reliability.BestEffort,
            Policy.History.KeepLast(depth),
            Policy.DataRepresentation(use_cdrv0_representation=True),  # ROS speaks XCDR 1.
        )
        dds_topic = Topic(self._participant, f"rt{topic}", _create_struct(type_name))
        return entity_class(self._participant, dds_topic, qos)


class Subscription:
    def __init__(self, reader: Any) -> None:
        self._reader = reader

    @property
    def has_publisher(self) -> bool:
        return bool(self._reader.get_subscription_matched_status().current_count)

    @property
    def has_unreliable_publisher(self) -> bool:
        """Whether the last publisher that did not match offers only best effort."""
        status = self._reader.get_requested_incompatible_qos_status()
        return bool(status.total_count and status.last_policy_id == _RELIABILITY_POLICY_ID)

    def take_messages(self, max_count: int) -> list[Any]:
        """Return the unread messages, oldest first, without those that cannot be decoded."""
        samples = self._reader.take(max_count)
        return [s.message for s in samples if getattr(s, "message", None) is not None]


class Publisher:
    def __init__(self, writer: Any, type_name: str) -> None:
        self._writer, self._struct = writer, _create_struct(type_name)

    def publish(self, message: Any) -> None:
        self._writer.write(self._struct.wrap_message(message))


@cache
def _create_domain(domain_id: int, interface: str, lease_s: int) -> Any:
    """A process configures each domain once."""
    multicast = "false" if ipaddress.IPv4Address(interface).is_loopback else "true"
    max_index = MAX_PARTICIPANT_COUNT
    xml = _DOMAIN_XML.format(
        interface=interface, lease_s=lease_s, multicast=multicast, max_index=max_index
    )
    return Domain(domain_id, xml)


@cache
def _create_struct(type_name: str) -> Any:
    """Its fields describe the type to peers. A sample has only the attribute `message`."""
    package, _, name = type_name.split("/")
    fields = {key: _convert_field(field) for key, field in TYPESTORE.fielddefs[type_name][1]}
    struct = make_idl_struct(f"{name}_", f"{package}::msg::dds_::{name}_", fields)

    def wrap_message(message: Any) -> Any:
        sample = struct.__new__(struct)
        sample.message = message
        return sample

    def deserialize(data: bytes) -> Any:
        try:
            return wrap_message(TYPESTORE.deserialize_cdr(data, type_name))
        except (SerdeError, ValueError):
            return wrap_message(None)

    def serialize(sample: Any, **options: Any) -> bytes:
        return bytes(TYPESTORE.serialize_cdr(sample.message, type_name))

    struct.wrap_message, struct.deserialize = staticmethod(wrap_message), staticmethod(deserialize)
    struct.serialize = serialize
    return struct


def _convert_field(field: tuple[Any, Any]) -> Any:
    kind, details = field
    if kind == Nodetype.NAME:
        return _create_struct(details)
    if kind == Nodetype.BASE:
        return {"string": str, "bool": bool}.get(details[0]) or getattr(types, details[0])
    item = _convert_field(details[0])
    return types.array[item, details[1]] if kind == Nodetype.ARRAY else types.sequence[item]
