"""Converts the statuses of tablet databases before version 4."""

import zlib
from typing import Any, Final

import numpy as np

from tilemesh.nodes.tile_blocks import MAX_STOREY_COUNT

_POSITION_INDICES: Final = (0, 1, 2, 3, 5, 7)
"""Of the items of an earlier `ReportedPosition` that remain."""


def upgrade_status(fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a current `SwarmStatus`.

    Those releases timed a tile by the last scout near it, as 16-bit `tile_visits`.
    """
    visits = np.frombuffer(fields.get("tile_visits", b""), "<u2").astype("<u4")
    times = np.tile(visits, MAX_STOREY_COUNT + 1).tobytes()
    return fields | {
        "positions": [
            [items[index] for index in _POSITION_INDICES if index < len(items)]
            for items in fields["positions"]
        ],
        "shard_synced_s": fields["shard_contact_s"],
        "tile_times": zlib.compress(times) if times else b"",
    }
