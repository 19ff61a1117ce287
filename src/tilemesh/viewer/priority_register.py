"""The register of the priority region. Of concurrent writes, the one marked last is in force."""

import zlib
from typing import Any, Final

import msgspec
import numpy as np

from tilemesh.replication.registers.writes import Namespace, Registers, Write
from tilemesh.viewer.markers import encode_value

REGION_KEY: Final = Namespace.PRIORITY_REGION.create_key()
_TIME_STEP_S: Final = 0.001
_MAX_TIME_OFFSET_S: Final = 1.0
"""A write that is further ahead is from another tablet's clock, which this one does not follow."""


def encode_region(t: float, fields: dict[str, Any] | None) -> bytes:
    """`fields` is None for no region. As differences, a whole floor's tiles take a few bytes."""
    if fields:
        fields = fields | {"tiles": np.diff(fields["tiles"], prepend=0).astype(int).tolist()}
    return zlib.compress(encode_value((t, fields)))


def _decode_value(write: Write) -> Any:
    return msgspec.msgpack.decode(zlib.decompress(write.value))


def find_unused_time(registers: Registers, t: float) -> float:
    """Return `t`, or a time just after the last write's: a region's `t` identifies it."""
    times = (_decode_value(write)[0] for write in registers.get_siblings(REGION_KEY).values())
    return max(
        (other + _TIME_STEP_S for other in times if t <= other < t + _MAX_TIME_OFFSET_S), default=t
    )


def decode_regions(registers: Registers) -> list[dict[str, Any] | None]:
    """Return the region in force, and then the concurrent ones that it overrules.

    Each has its fields and a `write_id` that differs if it was marked again, or is None if cleared.
    """
    siblings = registers.get_siblings(REGION_KEY)
    values = {i: _decode_value(w) for i, w in siblings.items()}
    writes = sorted(((t, i, fields) for i, (t, fields) in values.items()), reverse=True)
    return [
        fields and fields | {"tiles": np.cumsum(fields["tiles"], dtype=int).tolist(), "write_id": i}
        for _, i, fields in writes
    ] or [None]
