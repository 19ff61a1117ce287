"""Reads each sortie's plan and checkpoint, in the formats of docs/incidents.md."""

import json
import struct
import zlib
from collections import defaultdict
from itertools import islice
from typing import NamedTuple

from testbed.independent.stored_logs import iterate_fields

_SLOT = struct.Struct("<II")
_DIGEST_BYTES = _CHECKSUM_BYTES = 4
_ARRAY_HEADER_BYTES = 2
"""MessagePack's markers of the record's array, and of the origin's, which is its first item."""


class Origin(NamedTuple):
    """The state of an earlier sortie from which a tile starts."""

    sortie: int
    version: int
    digest: str


class Sortie(NamedTuple):
    start_s: float
    first_epoch: int
    origins: dict[int, set[Origin]]
    """By tile, from every disk that has its record. Version 0 stands for an unmapped tile."""
    has_logs: bool = True
    """False if its scouts have only written to the logs of earlier sorties."""
    drone_offset: int = 0
    """The numbers in its drones' names follow this one."""


def read_origins(path, identity):
    """Yield (tile, origin) for each intact record. The slots end where the first record begins."""
    data = path.read_bytes()
    tile, end = 0, len(data)
    while _DIGEST_BYTES + (tile + 1) * _SLOT.size <= end:
        offset, size = _SLOT.unpack_from(data, _DIGEST_BYTES + tile * _SLOT.size)
        body = data[offset + _CHECKSUM_BYTES : offset + size]
        checksum = zlib.crc32(f"{identity} {tile}".encode() + body).to_bytes(4, "little")
        if size and data.startswith(checksum, offset):
            _, sortie, version, digest = islice(iterate_fields(body[_ARRAY_HEADER_BYTES:]), 4)
            yield tile, Origin(sortie, version, f"{digest:08x}")
            end = min(end, offset)
        tile += 1


def read_sorties(run_directory, history):
    """Return the sorties that were launched, the first included."""
    sorties = [Sortie(0, 0, {})]
    mission_id = history[0]["mission"] if history else None
    while (path := run_directory / "sorties" / f"plan-{len(sorties)}.json").exists():
        plan, origins = json.loads(path.read_text())["sortie"], defaultdict(set)
        for file_path in run_directory.glob(f"nodes/*/node.checkpoint-{len(sorties)}"):
            for tile, origin in read_origins(file_path, f"{mission_id} {len(sorties)}"):
                origins[tile].add(origin)
        keys = {key: plan[key] for key in Sortie._fields if key != "origins"}
        sorties.append(Sortie(origins=dict(origins), **keys))
    return sorties
