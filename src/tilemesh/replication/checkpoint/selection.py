"""Which tablet's checkpoint a sortie starts from, if the one at its entrance is behind.

What the replicas were not loaded with comes by radio: as restored deltas, whose size grows with
every sortie, or as states, whose size does not. A shard applies nothing until it has its states,
so deltas are preferred for as long as they are in time. If they are not, states are chosen even
if they are larger: a late state only delays writes, but a late delta is missing from the map.
"""

from collections.abc import Iterable, Sequence
from typing import Final

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.archive.deadline import compute_closing_time
from tilemesh.replication.checkpoint.records import TileCheckpoint

_RESTORED_DELTA_BYTES: Final = 250
"""With its base."""
_RESTORE_RATE_FRACTION: Final = 0.06
"""Of the bit rate. The feed and the archive carry the same deltas back."""

Checkpoint = Sequence[TileCheckpoint]


def select_most_advanced(checkpoints: Iterable[Checkpoint], default: Checkpoint) -> Checkpoint:
    return max(checkpoints, key=lambda tiles: sum(t.origin.version for t in tiles), default=default)


def select_checkpoint(plan: MissionPlan, local: Checkpoint, latest: Checkpoint) -> Checkpoint:
    """`local` is that of the tablet at the entrance, and `latest` that of any tablet."""
    pairs = zip(local, latest, strict=True)
    missing_count = sum(max(0, _count_deltas(other) - _count_deltas(own)) for own, other in pairs)
    open_s = compute_closing_time(plan) - plan.sortie.start_s
    max_bytes = _RESTORE_RATE_FRACTION * plan.radio.bytes_per_s * open_s
    return latest if _RESTORED_DELTA_BYTES * missing_count > max_bytes else local


def _count_deltas(tile: TileCheckpoint) -> int:
    return sum(prefix.command_count for prefix in tile.origin.prefixes or ())
