"""A replica's copy of the registers. It is read from flash, and takes no memory."""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from enum import IntEnum
from typing import Any, Final

import msgspec

from tilemesh.protocol.flight_order import decode_order
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.registers.membership import (
    create_initial_configurations,
    join_configurations,
)
from tilemesh.replication.registers.messages import (
    POLL_INTERVAL_S,
    Configurations,
    HolderAnnouncement,
    RegisterReply,
    RegisterRequest,
    take_page,
)
from tilemesh.replication.registers.writes import Namespace, Registers, Write
from tilemesh.replication.storage.records import CorruptRecordError, Item
from tilemesh.replication.storage.store import REGISTERS

_MAX_ENTRY_COUNT: Final = 64
_OPERATIONS_PER_RECORD: Final = 1000
_OPERATIONS_PER_BYTE: Final = 10


class _Slot(IntEnum):
    """Slots 0 and 1 hold the markers of replica database 6."""

    WRITES = 2
    """By sequence number."""
    SEQUENCES = 3
    """By key, the sequence numbers of its siblings."""
    CONFIGURATIONS = 4
    LAUNCH = 5
    """Marks a later sortie's launch disk, until the holder is first verified."""


class Holder:
    """`context.nonce` must change whenever the database may have lost a synced write."""

    def __init__(self, context: ReplicaContext, now: float) -> None:
        self._context, plan = context, context.plan
        self._initial_configurations = create_initial_configurations(plan)
        self._nonce = self._incarnation = context.nonce
        self._is_verified = False
        self._is_order_due = plan.navigation.mode == "explore" and now > plan.sortie.launch_s
        self._announcement_times = dict.fromkeys(plan.tablet_ids, now + POLL_INTERVAL_S)

    def handle_request(
        self, now: float, source: int, request: RegisterRequest, *, can_store: bool
    ) -> None:
        if source in self._context.plan.tablet_ids:
            self._check_incarnation()
            self._announcement_times[source] = now + 1.5 * POLL_INTERVAL_S
            self._send_message(source, self._execute_request(request, can_store))

    def run_timer(self, now: float) -> None:
        """Call this at least every second. Every tablet knows the initial configuration."""
        self._check_incarnation()
        if self._is_order_due:
            self._publish_order()
        for tablet_id, due_at in self._announcement_times.items():
            if now >= due_at:
                self._announcement_times[tablet_id] = now + POLL_INTERVAL_S
                configurations = self._read_configurations()
                is_member = any(self._context.node_id in c.members for c in configurations)
                if is_member and configurations != self._initial_configurations:
                    self._send_message(tablet_id, HolderAnnouncement(configurations))

    def _publish_order(self) -> None:
        """After a restart of all nodes, the operator's order thus need not wait for a tablet."""
        context, key = self._context, Namespace.FLIGHT_ORDER.create_key()
        for sequence in self._read_record(_Slot.SEQUENCES, key, list[int]) or ():
            if (write := self._read_record(_Slot.WRITES, sequence, Write)) and write.key == key:
                order = decode_order(write.value).select_sortie(context.plan.sortie.launch_s)
                context.mesh.raise_shared_value(order.encode())
        self._is_order_due = False

    def _send_message(self, tablet_id: int, message: Message) -> None:
        self._context.send_message(
            tablet_id, message, TrafficClass.REPLICATION, key=type(message), priority=1
        )

    def _execute_request(self, request: RegisterRequest, can_store: bool) -> RegisterReply:
        incarnation = self._incarnation
        configurations = self._read_configurations()
        joined = join_configurations(configurations, request.configurations)
        if can_store and joined != configurations:
            self._write_record(_Slot.CONFIGURATIONS, 0, configurations := joined)
        if request.incarnation != incarnation:
            request = RegisterRequest(request.request_id, request.configurations)
        for write in request.writes if can_store else ():
            self._store_write(write)
        is_unused = not self._is_verified and bool(self._read_record(_Slot.LAUNCH, 0, bool))
        if is_unused and request.is_verified and can_store:
            REGISTERS.delete(self._context.database, _Slot.LAUNCH.value, 0)
            is_unused = False
        superseded_sequences: list[int] = []
        writes = take_page(self._fetch_writes(request, superseded_sequences))
        entries = tuple(self._list_entries(request.cursor))
        if self._incarnation != incarnation:  # A record was corrupt, so `cursor` does not apply.
            return RegisterReply(
                request.request_id,
                configurations,
                self._incarnation,
                False,
                True,
                (),
                False,
                (),
                (),
            )
        self._is_verified |= request.is_verified and can_store
        return RegisterReply(
            request.request_id,
            configurations,
            incarnation,
            self._is_verified,
            can_store,
            entries,
            len(entries) < _MAX_ENTRY_COUNT,
            writes,
            tuple(superseded_sequences),
            is_unused,
        )

    def _check_incarnation(self) -> None:
        if self._nonce != self._context.nonce:
            self._nonce = self._context.nonce
            self._start_incarnation(self._nonce)

    def _start_incarnation(self, incarnation: int) -> None:
        self._incarnation, self._is_verified = incarnation, False

    def _read_configurations(self) -> Configurations:
        stored = self._read_record(_Slot.CONFIGURATIONS, 0, Configurations)
        return stored or self._initial_configurations

    def _store_write(self, write: Write) -> None:
        siblings: dict[int, Write] = {}
        for sequence in self._read_record(_Slot.SEQUENCES, write.key, list[int]) or ():
            sibling = self._read_record(_Slot.WRITES, sequence, Write)
            if sibling and sibling.key == write.key:
                siblings[sequence] = sibling
        if any(other == write or other.supersedes(write) for other in siblings.values()):
            return
        query = "SELECT max(key) FROM markers WHERE slot = ? AND key < ''"  # Only numbers.
        (last_sequence,) = self._context.database.execute(query, (_Slot.WRITES.value,)).fetchone()
        sequences = [(last_sequence or 0) + 1]
        self._write_record(_Slot.WRITES, sequences[0], write)
        for sequence, sibling in siblings.items():
            if write.supersedes(sibling):
                REGISTERS.delete(self._context.database, _Slot.WRITES.value, sequence)
            else:
                sequences.append(sequence)
        self._write_record(_Slot.SEQUENCES, write.key, sequences)

    def _fetch_writes(
        self, request: RegisterRequest, missing_sequences: list[int]
    ) -> Iterator[Write]:
        for sequence in request.fetched_sequences:
            if write := self._read_record(_Slot.WRITES, sequence, Write):
                yield write
            else:
                missing_sequences.append(sequence)

    def _list_entries(self, cursor: int) -> Iterator[tuple[int, bytes]]:
        query = "SELECT key FROM markers WHERE slot = ? AND key > ? ORDER BY key LIMIT ?"
        rows = self._context.database.execute(
            query, (_Slot.WRITES.value, cursor, _MAX_ENTRY_COUNT)
        ).fetchall()
        for (sequence,) in rows:
            if write := self._read_record(_Slot.WRITES, sequence, Write):
                yield sequence, write.compute_id()

    def _read_record(self, slot: _Slot, item: Item, schema: Any) -> Any:
        """A corrupt record is deleted, and the tablets restore it in a new incarnation."""
        try:
            data = REGISTERS.read(self._context.database, slot.value, item)
        except CorruptRecordError:
            REGISTERS.delete(self._context.database, slot.value, item)
            self._start_incarnation((self._incarnation + 1) % 2**32)
            return None
        self._context.charge_operations(
            _OPERATIONS_PER_RECORD + _OPERATIONS_PER_BYTE * len(data or b"")
        )
        return None if data is None else msgspec.msgpack.decode(data, type=schema)

    def _write_record(self, slot: _Slot, item: Item, value: object) -> None:
        data = _encode_record(value)
        self._context.charge_operations(_OPERATIONS_PER_RECORD + _OPERATIONS_PER_BYTE * len(data))
        REGISTERS.write(self._context.database, slot.value, item, data)


def load_writes(database: sqlite3.Connection, writes: Iterable[Write]) -> None:
    """Put `writes` on the disk of a replica that has not launched yet."""
    REGISTERS.create(database)
    REGISTERS.write(database, _Slot.LAUNCH.value, 0, _encode_record(True))
    key_sequences = defaultdict[bytes, list[int]](list)
    for sequence, write in enumerate(Registers(writes).writes.values(), 1):
        REGISTERS.write(database, _Slot.WRITES.value, sequence, _encode_record(write))
        key_sequences[write.key].append(sequence)
    for key, sequences in key_sequences.items():
        REGISTERS.write(database, _Slot.SEQUENCES.value, key, _encode_record(sequences))


def _encode_record(value: object) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(value))


def read_stored_writes(database: sqlite3.Connection) -> Iterator[Write]:
    """Yield the intact writes on a stopped replica's disk."""
    for sequence in REGISTERS.list_indices(database, _Slot.WRITES.value):
        with suppress(CorruptRecordError):
            if data := REGISTERS.read(database, _Slot.WRITES.value, sequence):
                yield msgspec.msgpack.decode(data, type=Write)
