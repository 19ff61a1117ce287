"""Splits packets into the records of a frame body, and joins them again.

    body   = record+
    record = flags [number] [length] data
    flags  = 3-bit traffic class, is_first, is_last, has_length, high 2 bits of the length

A record that fills its body has no length, and a whole packet has no number. The fragments of
one traffic class on one link are numbered consecutively in 16 bits. The link delivers each body
exactly once but in any order, so a lost frame delays only the packets that it carries.
A fragment is dropped if memory is short, so incomplete packets expire.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

from tilemesh.network.buffers import PacketBuffer
from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.network.packets import CLASS_COUNT, MAX_PACKET_BYTES

MAX_RECORD_HEADER_BYTES: Final = 4
NUMBER_MASK: Final = 0xFFFF

_FIRST: Final = 0x10
_LAST: Final = 0x08
_WHOLE: Final = _FIRST | _LAST
_HAS_LENGTH: Final = 0x04
_RUN_OVERHEAD_BYTES: Final = 280
_EXPIRY_S: Final = 35.0
"""Longer than any packet's lifetime, and too short for the numbers to repeat."""


def encode_record(
    traffic_class: int, data: bytes, offset: int, number: int, space: int
) -> tuple[bytes, int]:
    """Return a record of at most `space` bytes with `data` from `offset`, and the next offset.

    `space` must exceed `MAX_RECORD_HEADER_BYTES`, and be all that is left of the body.
    """
    length = len(data) - offset
    flags = traffic_class << 5 | (0 if offset else _FIRST)
    header_size = 3 if offset else 1
    if header_size + length > space:
        end = offset + space - 3
        return bytes((flags, *number.to_bytes(2))) + data[offset:end], end
    header = [flags | _LAST, *number.to_bytes(2)] if offset else [flags | _LAST]
    if header_size + length < space:
        header[0] |= _HAS_LENGTH | length >> 8
        header.append(length & 0xFF)
    return bytes(header) + data[offset:], len(data)


def decode_records(body: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yield the flags, the fragment number and the data of each record."""
    offset = 0
    while offset < len(body):
        flags = body[offset]
        is_fragment = flags & _WHOLE != _WHOLE
        start = offset + 1 + 2 * is_fragment + bool(flags & _HAS_LENGTH)
        if start >= len(body) or flags >> 5 >= CLASS_COUNT:
            raise MalformedFrameError(f"record header at offset {offset} is invalid")
        end = start + ((flags & 3) << 8 | body[start - 1]) if flags & _HAS_LENGTH else len(body)
        if end > len(body):
            raise MalformedFrameError(f"record ends at {end}, past the body length {len(body)}")
        yield flags, int.from_bytes(body[offset + 1 : offset + 3]) * is_fragment, body[start:end]
        offset = end


@dataclass(slots=True)
class _Run:
    """Consecutive fragments of one packet. Its keys name the adjacent missing fragments."""

    previous_key: int | None
    next_key: int | None
    data: bytes
    started_at: float

    def get_memory_bytes(self) -> int:
        return _RUN_OVERHEAD_BYTES + len(self.data)


class Reassembler:
    """The incomplete packets received on one link."""

    __slots__ = ("_buffer", "_runs")

    def __init__(self, buffer: PacketBuffer) -> None:
        self._buffer = buffer
        self._runs: dict[int, _Run] = {}

    def add_body(self, now: float, body: bytes) -> list[tuple[int, bytes, float]]:
        """Return the class, the bytes and the first arrival of each completed packet."""
        completed = []
        while self._runs and now - (run := next(iter(self._runs.values()))).started_at > _EXPIRY_S:
            self._remove_run(run)
        for flags, number, data in list(decode_records(body)):
            if flags & _WHOLE == _WHOLE:
                completed.append((flags >> 5, data, now))
            elif whole := self._add_fragment(now, flags, number, data):
                completed.append((flags >> 5, whole.data, whole.started_at))
        return completed

    def is_empty(self) -> bool:
        return not self._runs

    def clear(self) -> None:
        while self._runs:
            self._remove_run(next(iter(self._runs.values())))

    def _add_fragment(self, now: float, flags: int, number: int, data: bytes) -> _Run | None:
        # A key identifies the boundary before a fragment: even for the run that ends there and
        # odd for the run that starts there.
        start_key = (flags >> 5) << 17 | number << 1
        end_key = (flags >> 5) << 17 | (number + 1 & NUMBER_MASK) << 1
        run = _Run(
            None if flags & _FIRST else start_key | 1, None if flags & _LAST else end_key, data, now
        )
        if not flags & _FIRST and (left := self._runs.get(start_key)):
            self._remove_run(left)
            run = _join_runs(left, run)
        if not flags & _LAST and (right := self._runs.get(end_key | 1)):
            self._remove_run(right)
            run = _join_runs(run, right)
        if run.previous_key is None and run.next_key is None:
            return run
        if self._buffer.has_memory(run.get_memory_bytes(), has_priority=True):
            self._store_run(run)
        else:
            self._buffer.drops["reassembly_memory"] += 1
        return None

    def _store_run(self, run: _Run) -> None:
        for key in run.previous_key, run.next_key:
            if key in self._runs:
                raise MalformedFrameError("fragment number is already in use")
        for key in run.previous_key, run.next_key:
            if key is not None:
                self._runs[key] = run
        self._buffer.memory_bytes += run.get_memory_bytes()

    def _remove_run(self, run: _Run) -> None:
        for key in run.previous_key, run.next_key:
            if key is not None:
                del self._runs[key]
        if not self._runs:
            self._runs.clear()  # Frees the hash table.
        self._buffer.memory_bytes -= run.get_memory_bytes()


def _join_runs(left: _Run, right: _Run) -> _Run:
    data = left.data + right.data
    if len(data) > MAX_PACKET_BYTES:
        raise MalformedFrameError(f"packet length exceeds {MAX_PACKET_BYTES}")
    return _Run(left.previous_key, right.next_key, data, min(left.started_at, right.started_at))
