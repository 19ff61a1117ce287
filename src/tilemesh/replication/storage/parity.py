"""Records with XOR parity, so that one disk can rebuild a corrupt or missing one by itself.

A stripe has `_STRIPE_LENGTH` items, `_STRIDE` apart, and survives the loss of any one. So a damaged
page, which holds consecutive items, costs nothing up to `_STRIDE` of them. A parity record changes
in the same transaction as its stripe, and therefore never brings back a deleted record.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Final

import msgspec

from tilemesh.replication.storage.records import CorruptRecordError, Item, RecordTable, Value

_STRIDE: Final = 96
"""A page of 4,096 bytes holds about 90 of the smallest deltas."""
_STRIPE_LENGTH: Final = 8
_BLOCK_LENGTH: Final = _STRIDE * _STRIPE_LENGTH


class Parity(msgspec.Struct, frozen=True, array_like=True):
    sizes: dict[int, int] = {}
    """By item, the length of each record."""
    data: bytes = b""
    """The XOR of the records, with their checksums."""

    def add_record(self, item: int, record: bytes) -> "Parity":
        return Parity(self.sizes | {item: len(record)}, _compute_xor([self.data, record]))


class ParityTable(RecordTable[Value]):
    """Its items are consecutive positive integers. A stripe's key is its lowest possible item."""

    def __init__(self, name: str, owner: str, item: str, value_type: type[Value]) -> None:
        super().__init__(name, owner, item, value_type)
        self.parities = RecordTable(f"{name}_parity", owner, "stripe", Parity)

    def write(self, database: sqlite3.Connection, owner: int, item: Item, value: Value) -> None:
        assert isinstance(item, int)
        record, stripe = self._encode(owner, item, value), _get_stripe(item)
        parity = self._read_parity(database, owner, stripe)
        if parity is None or item in parity.sizes:
            records = self._read_stripe(database, owner, stripe, parity) | {item: record}
            self._write_stripe(database, owner, stripe, records)
        else:
            database.execute(self._insert, (owner, item, record))
            self.parities.write(database, owner, stripe, parity.add_record(item, record))

    def delete_from(self, database: sqlite3.Connection, owner: int, first_item: int = 0) -> int:
        block_start = first_item - first_item % _BLOCK_LENGTH
        for stripe in range(block_start, block_start + _STRIDE):
            parity = self._read_parity(database, owner, stripe)
            if parity is None:  # If only this read has failed, it would outlast its records.
                self.parities.delete(database, owner, stripe)
            elif max(parity.sizes) >= first_item:
                records = self._read_stripe(database, owner, stripe, parity)
                kept = {item: record for item, record in records.items() if item < first_item}
                self._write_stripe(database, owner, stripe, kept)
        self.parities.delete_from(database, owner, block_start + _STRIDE)
        return super().delete_from(database, owner, first_item)

    def repair_records(self, database: sqlite3.Connection, owner: int) -> int:
        """Rebuild what can be rebuilt, also corrupt or missing parity. Returns the record count."""
        repaired_count = 0
        for stripe in self._list_stripes(database, owner):
            parity = self._read_parity(database, owner, stripe)
            records = self._read_stripe(database, owner, stripe, None)
            rebuilt = self._rebuild_record(owner, records, parity)
            repaired_count += len(rebuilt)
            if rebuilt or parity != _create_parity(records):
                self._write_stripe(database, owner, stripe, records | rebuilt)
        return repaired_count

    def repair_record(self, database: sqlite3.Connection, owner: int, item: int) -> bool:
        """Return whether `item` was corrupt or missing, and has been rebuilt."""
        parity = self._read_parity(database, owner, _get_stripe(item))
        if parity is None or item not in parity.sizes:
            return False
        records = self._read_stripe(database, owner, _get_stripe(item), None)
        if record := self._rebuild_record(owner, records, parity).get(item):
            database.execute(self._insert, (owner, item, record))
        return bool(record)

    def scan_repaired(self, database: sqlite3.Connection, owner: int) -> Iterator[Value]:
        """Yield the values from item 1 on as `repair_records` would, but write nothing."""
        for item in range(1, max(self.list_indices(database, owner), default=0) + 1):
            (record,) = database.execute(self._select, (owner, item)).fetchone() or (None,)
            if not self._is_intact(owner, item, record):
                parity = self._read_parity(database, owner, _get_stripe(item))
                record = self._read_stripe(database, owner, _get_stripe(item), parity).get(item)
            yield self._decode(owner, item, record)

    def _list_stripes(self, database: sqlite3.Connection, owner: int) -> list[int]:
        items = (*self.list_indices(database, owner), *self.parities.list_indices(database, owner))
        return sorted(set(map(_get_stripe, items)))

    def _read_parity(self, database: sqlite3.Connection, owner: int, stripe: int) -> Parity | None:
        with suppress(CorruptRecordError):
            return self.parities.read(database, owner, stripe)
        return None

    def _read_stripe(
        self, database: sqlite3.Connection, owner: int, stripe: int, parity: Parity | None
    ) -> dict[int, bytes]:
        """Return the records that are intact, or that `parity` rebuilds, by item."""
        records = {}
        for item in range(stripe, stripe + _BLOCK_LENGTH, _STRIDE):
            row = database.execute(self._select, (owner, item)).fetchone()
            if row and self._is_intact(owner, item, row[0]):
                records[item] = row[0]
        return records | self._rebuild_record(owner, records, parity)

    def _rebuild_record(
        self, owner: int, records: dict[int, bytes], parity: Parity | None
    ) -> dict[int, bytes]:
        """Return the only record that `records` lack, by item, if it passes its checksum."""
        if parity is None or len(missing_items := parity.sizes.keys() - records) != 1:
            return {}
        (item,) = missing_items
        record = _compute_xor([parity.data, *records.values()])[: parity.sizes[item]]
        return {item: record} if self._is_intact(owner, item, record) else {}

    def _write_stripe(
        self, database: sqlite3.Connection, owner: int, stripe: int, records: dict[int, bytes]
    ) -> None:
        for item, record in records.items():
            if database.execute(self._select, (owner, item)).fetchone() != (record,):
                database.execute(self._insert, (owner, item, record))
        if records:
            self.parities.write(database, owner, stripe, _create_parity(records))
        else:
            self.parities.delete(database, owner, stripe)


def count_records(item_count: int) -> int:
    """Return the number of records, parity included, that hold the first `item_count` items."""
    block_count, remainder = divmod(item_count, _BLOCK_LENGTH)
    return item_count + block_count * _STRIDE + min(remainder, _STRIDE)


def _get_stripe(item: int) -> int:
    return item - item % _BLOCK_LENGTH + item % _STRIDE


def _create_parity(records: dict[int, bytes]) -> Parity:
    sizes = {item: len(record) for item, record in records.items()}
    return Parity(sizes, _compute_xor(records.values()))


def _compute_xor(records: Iterable[bytes]) -> bytes:
    """Shorter records count as padded with zeros."""
    value = size = 0
    for record in records:
        value, size = value ^ int.from_bytes(record, "little"), max(size, len(record))
    return value.to_bytes(size, "little")
