"""Reads the replicas' `log` tables, in the disk format of docs/replication.md."""

import io
import sqlite3
import zlib
from contextlib import closing
from itertools import islice

EPOCH_STRIDE = 1_000_000
"""A version is this times its epoch, plus the count of its tile's deltas."""
_TERMS_PER_EPOCH = _SHARD_LIMIT = 2**16
_TERM_OFFSET = 5
"""After the checksum and the header of the array."""
_OWNER_TAG_PREFIX = b"\xc1tag"
_RESTORED_DELTA_HEADER = b"\x9b\x09"
"""An array of eleven, and its tag. After the delta id, the eighth field is the first version."""
_APPLIED_SHARD_RECORD = b"\x93\x00\xc2\xce\xff\xff\xff\xff"
"""MessagePack for term 0, no lost state and an applied index beyond any log."""


def get_epoch(version):
    return version // EPOCH_STRIDE


def get_delta_count(version):
    return version % EPOCH_STRIDE


def encode_delta_id(delta):
    """Return the MessagePack array of the node id, the boot id and the sequence number."""
    data = b"\x93"
    for value in map(int, delta.split("-"), (10, 16, 10)):
        size_exponent = (value >= 2**8) + (value >= 2**16)
        prefix = bytes([0xCC + size_exponent]) if value >= 2**7 else b""
        data += prefix + value.to_bytes(2**size_exponent)
    return data


def open_read_only(path):
    return closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True))


def read_delta_rows(path, delta):
    """Return (shard, index, value) for each log record of `delta`, archived or not."""
    query = "SELECT shard, log_index, record FROM log WHERE instr(record, ?)"
    with open_read_only(path) as database:
        rows = database.execute(query, (encode_delta_id(delta),)).fetchall()
    return [(_get_shard(key), index, _get_value(record)) for key, index, record in rows]


def read_original_versions(path, delta):
    """Yield the version that each record which restores `delta` names as its first."""
    prefix = _RESTORED_DELTA_HEADER + encode_delta_id(delta)
    for *_, record in read_delta_rows(path, delta):
        if fields := record.partition(prefix)[2]:
            yield next(islice(iterate_fields(fields), 7, None))


def iterate_fields(data):
    """Yield the unsigned integers of MessagePack `data`, and the length of each byte string."""
    stream = io.BytesIO(data)
    while marker := stream.read(1):
        is_bytes, value = marker in b"\xc4\xc5", marker[0]
        if value >= 0x80:
            value = int.from_bytes(stream.read(2 ** (value & 3)))
        stream.seek(value * is_bytes, io.SEEK_CUR)
        yield value


def read_epochs(path):
    """Return (shard key, epoch) for each epoch after 0 that a log or an archive has."""
    query = "SELECT DISTINCT shard, substr(record, ?, 5) FROM log"
    with open_read_only(path) as database:
        rows = database.execute(query, (_TERM_OFFSET + 1,)).fetchall()
    # A term of epoch 0 takes fewer than the 32 bits that the marker 0xCE announces.
    terms = ((key, int.from_bytes(data[1:])) for key, data in rows if data[0] == 0xCE)
    return {(key, term // _TERMS_PER_EPOCH) for key, term in terms}


def count_archives(path):
    """Return the most archived logs that one shard has."""
    with open_read_only(path) as database:
        (key,) = database.execute("SELECT min(0, coalesce(min(shard), 0)) FROM log").fetchone()
    return ~key // _SHARD_LIMIT + 1


def copy_as_applied(path, output_path, archive_number):
    """Copy a database so that `replay` applies each shard's whole log, or its archive from 1 on."""
    with open_read_only(path) as source, closing(sqlite3.connect(output_path)) as copy, copy:
        source.backup(copy)
        copy.executescript("DELETE FROM log; DELETE FROM shards; DELETE FROM tiles")
        for key, index, record in source.execute("SELECT shard, log_index, record FROM log"):
            is_intact = record == _create_record("log", key, index, record[4:])
            if is_intact and ~min(key, 0) // _SHARD_LIMIT + 1 == archive_number:
                _write_record(copy, "log", _get_shard(key), index, record[4:])
                _write_record(copy, "shards", _get_shard(key), 0, _APPLIED_SHARD_RECORD)


def _get_value(record):
    """The checksum and the owner's tag differ between the replicas that store one entry."""
    return record[4:-8] if record[-8:-4] == _OWNER_TAG_PREFIX else record[4:]


def _get_shard(key):
    return key if key >= 0 else ~key % _SHARD_LIMIT


def _create_record(table, shard, index, value):
    return zlib.crc32(f"{table} {shard} {index}".encode() + value).to_bytes(4) + value


def _write_record(database, table, shard, index, value):
    row = shard, index, _create_record(table, shard, index, value)
    database.execute(f"INSERT OR REPLACE INTO {table} VALUES (?, ?, ?)", row)
