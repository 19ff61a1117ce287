"""A mesh that compresses messages, and joins those between a scout and a replica in one packet.

A packet costs about 100 bytes of air on each hop whatever it carries. Senders and recipients see
only single messages.
"""

import math
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import msgspec

from tilemesh.network.mesh import Delivery, Mesh
from tilemesh.nodes.batch_codec import BATCH_MARKER, MAX_BATCH_MESSAGE_COUNT, BatchCodec
from tilemesh.protocol.hardware import Platform
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import TrafficClass

_LINGER_S: Final = 0.06
"""A batch waits this long for its next message, which covers fitting or applying one delta."""
_FULL_BATCH_BYTES: Final = 1000
_OPERATIONS_PER_BYTE: Final = 20
_MESSAGE_BYTES: Final = 250


class _Flow(NamedTuple):
    destination: int
    traffic_class: TrafficClass
    priority: int


@dataclass(slots=True)
class _Batch:
    payloads: dict[Hashable, bytes] = field(default_factory=dict)
    """By key."""
    deadline_s: float = math.inf
    is_expendable: bool = True


class BatchingMesh(Mesh):
    def __init__(
        self, node_id: int, plan: MissionPlan, platform: Platform, now: float, codec: BatchCodec
    ) -> None:
        self._codec = codec
        self._charge_operations = platform.charge_operations
        self._batches: dict[_Flow, _Batch] = {}
        self._packet_keys: dict[tuple[int, Hashable], Hashable] = {}
        """By destination and message key, the key of the packet that carries the message."""
        super().__init__(node_id, plan, platform, now, mission_s=now)

    def send(
        self,
        now: float,
        destination: int,
        payload: bytes,
        traffic_class: TrafficClass,
        *,
        key: Hashable | None = None,
        priority: int = 0,
        is_expendable: bool = False,
    ) -> bool:
        """Batch a scout's messages that have a `key`. If the mesh refuses a batch, it is lost."""
        self._charge_operations(_OPERATIONS_PER_BYTE * len(payload))
        scout_ids = self._context.scout_ids
        if key is None or not (self._node_id in scout_ids or destination in scout_ids):
            data = self._codec.encode_batch([payload])
            return super().send(
                now,
                destination,
                data,
                traffic_class,
                key=key,
                priority=priority,
                is_expendable=is_expendable,
            )
        flow = _Flow(destination, traffic_class, priority)
        batch = self._batches.setdefault(flow, _Batch())
        batch.payloads[key], batch.deadline_s = payload, now + _LINGER_S
        batch.is_expendable &= is_expendable
        payloads = batch.payloads.values()
        if len(payloads) == MAX_BATCH_MESSAGE_COUNT or sum(map(len, payloads)) >= _FULL_BATCH_BYTES:
            self._send_batch(now, flow)
        return True

    def multicast(
        self, now: float, destinations: Iterable[int], payload: bytes, traffic_class: TrafficClass
    ) -> bool:
        self._charge_operations(_OPERATIONS_PER_BYTE * len(payload))
        data = self._codec.encode_batch([payload])
        return super().multicast(now, destinations, data, traffic_class)

    def handle_frame(
        self, now: float, frame: bytes, distance_m: float, age_s: float
    ) -> list[Delivery]:
        return [
            Delivery(source, payload)
            for source, data in super().handle_frame(now, frame, distance_m, age_s)
            for payload in self._decode_batch(data)
        ]

    def poll(self, now: float) -> None:
        if self._batches:
            for flow in [flow for flow, batch in self._batches.items() if now >= batch.deadline_s]:
                self._send_batch(now, flow)
        super().poll(now)

    def get_deadline(self) -> float:
        deadline_s = super().get_deadline()
        for batch in self._batches.values():
            deadline_s = min(deadline_s, batch.deadline_s)
        return deadline_s

    def get_memory_bytes(self) -> int:
        byte_count = super().get_memory_bytes() + _MESSAGE_BYTES * len(self._packet_keys)
        for batch in self._batches.values():
            byte_count += sum(_MESSAGE_BYTES + len(payload) for payload in batch.payloads.values())
        return byte_count

    def is_queued(self, destination: int, key: Hashable) -> bool:
        packet_key = self._packet_keys.get((destination, key), key)
        return super().is_queued(destination, packet_key) or any(
            flow.destination == destination and key in batch.payloads
            for flow, batch in self._batches.items()
        )

    def _send_batch(self, now: float, flow: _Flow) -> None:
        """The packet replaces a queued one that has the same message keys."""
        destination, traffic_class, priority = flow
        batch, is_queued = self._batches.pop(flow), super().is_queued
        payloads = batch.payloads
        data, packet_key = self._codec.encode_batch(payloads.values()), tuple(payloads)
        super().send(
            now,
            destination,
            data,
            traffic_class,
            key=packet_key,
            priority=priority,
            is_expendable=batch.is_expendable,
        )
        packet_keys = self._packet_keys | {(destination, key): packet_key for key in payloads}
        self._packet_keys = {k: value for k, value in packet_keys.items() if is_queued(k[0], value)}

    def _decode_batch(self, data: bytes) -> list[bytes]:
        """A broadcast is passed on as it is. So is a malformed batch, which the node counts."""
        if not data.startswith(BATCH_MARKER):
            return [data]
        self._charge_operations(_OPERATIONS_PER_BYTE * len(data))
        try:
            return self._codec.decode_batch(data)
        except msgspec.DecodeError:
            return [data]
