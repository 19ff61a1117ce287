"""Tells a scout which of its views the current map contradicts."""

from typing import Final

from tilemesh.model.field.views import count_revised_cells
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.revalidation_messages import ConflictQuery, ConflictReply
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Quality
from tilemesh.replication.service import ReplicationService

_MIN_REVISED_CELLS: Final = 3
"""Ordinary growth revises single cells at the edges of objects."""


def answer_conflict_query(
    context: NodeContext, service: ReplicationService, now: float, source: int, query: ConflictQuery
) -> None:
    grown_versions, conflicting_tiles = [], []
    for tile, held_version in query.versions:
        version = service.get_tile_version(tile) if tile < context.plan.grid.tile_count else 0
        if version <= held_version:
            continue
        if _has_conflict(context, service, tile, held_version):
            conflicting_tiles.append(tile)
        else:
            grown_versions.append((tile, version))
    if grown_versions or conflicting_tiles:
        reply = ConflictReply(tuple(grown_versions), tuple(conflicting_tiles))
        context.send_message(now, source, reply, TrafficClass.BACKLOG)


def _has_conflict(
    context: NodeContext, service: ReplicationService, tile: int, held_version: int
) -> bool:
    held_state, state = service.load_state(tile, held_version), service.load_state(tile)
    if held_state is None or state is None:
        return state is not None
    held_view, view = (context.model.build_view(s, Quality.EVIDENCE) for s in (held_state, state))
    return count_revised_cells(view, held_view) >= _MIN_REVISED_CELLS
