"""Works on the pages of a damaged SQLite file, by https://www.sqlite.org/fileformat.html.

Nothing here is trusted: the caller uses only the records that pass their checksums.
"""

import sqlite3
import struct
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, suppress
from typing import Any, Final

_HEADER: Final = struct.Struct(">16xH14xII")
"""The page size, the first trunk page of the free list, and the count of free pages."""
_TABLE_LEAF_TYPE: Final = 0x0D
_LEAF_HEADER_BYTES: Final = 8
_INTEGER_BYTES: Final = (0, 1, 2, 3, 4, 6, 8)
"""By serial type."""
_CONSTANTS: Final = {0: None, 8: 0, 9: 1}
_FIRST_BLOB_TYPE: Final = 12

Row = tuple[Any, ...]


def read_root_pages(database: sqlite3.Connection) -> dict[str, int]:
    """Return the number of each table's and each index's root page, by name."""
    return dict(database.execute("SELECT name, rootpage FROM sqlite_schema"))


def create_first_page(schemas: Iterable[str], root_pages: Mapping[str, int]) -> bytes:
    """Return a first page through which SQLite reads a WAL database with those `root_pages`.

    Without any, the database began with `schemas`. The page has no format version, so no node takes
    that database for an intact one.
    """
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute("PRAGMA page_size = 4096")
        for schema in schemas:
            database.execute(schema)
        database.execute("PRAGMA writable_schema = ON")
        for name, number in root_pages.items():
            database.execute("UPDATE sqlite_schema SET rootpage = ? WHERE name = ?", (number, name))
        database.commit()
        page = bytearray(database.serialize()[:4096])
    page[18:20] = b"\2\2"  # The file is in WAL mode.
    page[28:32] = bytes(4)  # Its size gives the count of pages.
    return bytes(page)


def read_leaf_rows(image: bytes) -> Iterator[Row]:
    """Yield the row id and the columns of each row of any table, even if no page leads to it.

    Free pages hold deleted rows, so nothing is yielded unless their list is intact.
    """
    page_bytes, trunk_number, free_count = _HEADER.unpack_from(image)
    pages = {
        1 + offset // page_bytes: memoryview(image)[offset : offset + page_bytes]
        for offset in range(page_bytes, len(image), page_bytes)
    }
    page_count = len(pages)
    try:
        while trunk_number:
            trunk = pages.pop(trunk_number)
            trunk_number, leaf_count = struct.unpack_from(">II", trunk)
            for (number,) in struct.iter_unpack(">I", trunk[8 : 8 + 4 * leaf_count]):
                del pages[number]
    except (KeyError, struct.error):
        return
    if page_count - len(pages) != free_count:
        return
    for page in pages.values():
        cell_count = int.from_bytes(page[3:5]) if page[0] == _TABLE_LEAF_TYPE else 0
        pointers = page[_LEAF_HEADER_BYTES : _LEAF_HEADER_BYTES + 2 * cell_count]
        for (offset,) in struct.iter_unpack(">H", pointers):
            with suppress(LookupError):
                yield _read_cell(pages, page[offset:], page_bytes)


def _read_cell(pages: dict[int, memoryview], cell: memoryview, page_bytes: int) -> Row:
    payload_bytes, cell = _read_varint(cell)
    row_id, cell = _read_varint(cell)
    local_bytes, max_local_bytes = payload_bytes, page_bytes - 35
    if payload_bytes > max_local_bytes:
        min_local_bytes = (page_bytes - 12) * 32 // 255 - 23
        local_bytes = min_local_bytes + (payload_bytes - min_local_bytes) % (page_bytes - 4)
        local_bytes = local_bytes if local_bytes <= max_local_bytes else min_local_bytes
    payload, link = bytearray(cell[:local_bytes]), cell[local_bytes:]
    while len(payload) < min(payload_bytes, page_bytes * len(pages)):
        link = pages[int.from_bytes(link[:4])]
        payload += link[4:]
    return row_id, *_decode_columns(memoryview(payload))


def _decode_columns(payload: memoryview) -> Iterator[int | bytes | None]:
    """Text is returned as bytes. A real number raises `IndexError`."""
    header_bytes, rest = _read_varint(payload)
    types, values = payload[len(payload) - len(rest) : header_bytes], payload[header_bytes:]
    while types:
        serial_type, types = _read_varint(types)
        if serial_type in _CONSTANTS:
            yield _CONSTANTS[serial_type]
            continue
        is_blob = serial_type >= _FIRST_BLOB_TYPE
        size = (serial_type - _FIRST_BLOB_TYPE) // 2 if is_blob else _INTEGER_BYTES[serial_type]
        yield bytes(values[:size]) if is_blob else int.from_bytes(values[:size], signed=True)
        values = values[size:]


def _read_varint(data: memoryview) -> tuple[int, memoryview]:
    """Return the number at the start of `data`, and the bytes after it."""
    value = 0
    for index in range(8):
        value = value << 7 | data[index] & 0x7F
        if data[index] < 0x80:
            return value, data[index + 1 :]
    return value << 8 | data[8], data[9:]
