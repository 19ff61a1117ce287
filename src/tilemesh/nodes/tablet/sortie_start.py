"""Prepares a tablet's disk for a later sortie, while its node is not running."""

import math
from contextlib import suppress
from itertools import pairwise
from typing import Final

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import create_map_layout
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.messages import Quality, ViewId
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import replace_epoch
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.lineage import includes_view
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.witness import initialize_witness

_MAX_NAMED_COUNT: Final = 10


def list_history_gaps(history: SiteHistory) -> list[str]:
    """Rebuild what the last sortie's files lack, and describe why deltas may still be missing."""
    plan, descriptions = history.plan, []
    sortie, tiles = plan.sortie.number, range(plan.grid.tile_count)
    open_shards = history.list_open_shards(sortie)
    missing_tiles = [tile for tile in tiles if history.read_start(sortie, tile) is None]
    if history.is_archive_damaged(sortie):
        descriptions.append(
            f"its archive of sortie {sortie} is damaged, in the logs of shards "
            f"{format_numbers(open_shards)}"
        )
    elif open_shards:
        descriptions.append(
            f"its archive of sortie {sortie} lacks the ends of the logs of shards "
            f"{format_numbers(open_shards)}"
        )
    if missing_tiles:
        descriptions.append(
            f"it lacks the states with which sortie {sortie} started tiles "
            f"{format_numbers(missing_tiles)}, and cannot rebuild them"
        )
    for earlier, later in pairwise(history.plans):
        if numbers := format_numbers(history.list_doubtful_tiles(later)):
            descriptions.append(f"it still lacks a part of sortie {earlier}, in tiles {numbers}")
    return descriptions


def format_numbers(numbers: list[int]) -> str:
    omitted_count = len(numbers) - _MAX_NAMED_COUNT
    text = ", ".join(map(str, numbers[:_MAX_NAMED_COUNT]))
    return f"{text} and {omitted_count} more" if omitted_count > 0 else text


def has_views(disk: Disk) -> bool:
    """The feed may have brought a map that the archives lack."""
    with suppress(*DATABASE_ERRORS):
        return TabletStore(disk.database).read_last_sequence() > 0
    return False


def prepare_tablet(disk: Disk, tablet_id: int, plan: MissionPlan, now: float) -> None:
    """Store the views of the sortie's checkpoint, which saves their feed.

    A held view that may have more is kept, until the running tablet has restored that.
    """
    writer, sortie = MapWriter(disk, create_map_layout(plan, tablet_id)), plan.sortie
    initialize_witness(disk, tablet_id, plan)
    model, version = SceneModel(plan.merge_rule), replace_epoch(1, sortie.first_epoch)
    history = SiteHistory(disk.open_file, plan, model)
    now = max(now, math.nextafter(writer.get_stored_time(), math.inf))  # No status covers them.
    for tile in range(plan.grid.tile_count if writer.is_loaded else 0):
        start, held = history.read_start(sortie.number, tile), writer.newest_views.get(tile)
        if not (start and (state := start.load_state())):
            continue
        held_id = held and ViewId(held.version, held.digest, held.quality)
        if held_id is None or includes_view(history, tile, held_id, with_archives=False):
            data = model.encode_view(model.build_view(state, Quality.FULL))
            writer.append_view(now, tile, ViewId(version, state.digest, Quality.FULL), data)
    writer.sync()
