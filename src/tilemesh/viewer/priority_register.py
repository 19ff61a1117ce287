"""The register of the priority region. Of concurrent writes, the one marked last is in force."""

import zlib
from typing import Any, Final

import msgspec
import numpy as np

from tilemesh.replication.registers.writes import Namespace, Registers
from tilemesh.viewer.markers import encode_value

REGION_KEY: Final = Namespace.PRIORITY_REGION.create_key()


def encode_region(t: float, fields: dict[str, Any] | None) -> bytes:
    """`fields` is None for no region. As differences, a whole floor's tiles take a few bytes."""
    if fields:
        fields = fields | {"tiles": np.diff(fields["tiles"], prepend=0).astype(int).tolist()}
    return zlib.compress(encode_value((t, fields)))


def decode_region(registers: Registers) -> dict[str, Any] | None:
    """Return the region's fields, and a `write_id` that differs if it was marked again."""
    siblings = registers.get_siblings(REGION_KEY)
    values = {i: msgspec.msgpack.decode(zlib.decompress(w.value)) for i, w in siblings.items()}
    write_id = max(values, key=lambda write_id: (values[write_id][0], write_id), default=None)
    if write_id is None or (fields := values[write_id][1]) is None:
        return None
    return {**fields, "tiles": np.cumsum(fields["tiles"], dtype=int).tolist(), "write_id": write_id}
