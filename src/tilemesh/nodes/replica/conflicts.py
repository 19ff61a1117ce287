"""Tells a scout which of its views and openings the current map contradicts."""

from typing import Final

import numpy as np

from tilemesh.model.field.views import count_revised_cells
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.revalidation_messages import ConflictQuery, ConflictReply, Opening
from tilemesh.protocol.geometry import CELL_OCCUPIED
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
    conflicting_tiles += [
        item.tile for item in query.openings if _is_covered(context, service, item)
    ]
    if grown_versions or conflicting_tiles:
        reply = ConflictReply(tuple(grown_versions), tuple(conflicting_tiles))
        context.send_message(now, source, reply, TrafficClass.BACKLOG, priority=1)


def _is_covered(context: NodeContext, service: ReplicationService, opening: Opening) -> bool:
    is_mapped = opening.tile < context.plan.grid.tile_count and service.get_tile_version(
        opening.tile
    )
    if not is_mapped or (state := service.load_state(opening.tile)) is None:
        return False
    cells = context.model.build_view(state, Quality.EVIDENCE).cells[:, :, opening.layer].ravel()
    is_open = np.unpackbits(np.frombuffer(opening.mask, np.uint8)).view(np.bool_)
    return bool(np.count_nonzero(cells[is_open] == CELL_OCCUPIED) >= _MIN_REVISED_CELLS)


def _has_conflict(
    context: NodeContext, service: ReplicationService, tile: int, held_version: int
) -> bool:
    held_state, state = service.load_state(tile, held_version), service.load_state(tile)
    if held_state is None or state is None:
        return state is not None
    held_view, view = (context.model.build_view(s, Quality.EVIDENCE) for s in (held_state, state))
    return count_revised_cells(view, held_view) >= _MIN_REVISED_CELLS
