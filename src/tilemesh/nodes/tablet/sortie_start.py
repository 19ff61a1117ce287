"""Prepares a tablet's disk for a later sortie, while its node is not running."""

from collections.abc import Sequence
from contextlib import suppress

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.map_writer import MapWriter
from tilemesh.nodes.tablet.node import create_map_layout
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.hardware import Disk
from tilemesh.protocol.messages import Quality, ViewId
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import replace_epoch
from tilemesh.replication.checkpoint.history import RebuiltTile, SiteHistory
from tilemesh.replication.checkpoint.records import compute_checkpoint_digest
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.witness import initialize_witness


def build_checkpoint(disk: Disk, plan: MissionPlan) -> list[RebuiltTile]:
    """Return, by tile, what this tablet's archives give before the sortie of `plan`."""
    history = SiteHistory(disk.open_file, plan, SceneModel(plan.merge_rule))
    return [history.rebuild_tile(tile, plan.sortie.number) for tile in range(plan.grid.tile_count)]


def has_views(disk: Disk) -> bool:
    """The feed may have brought a map that the archives lack."""
    with suppress(*DATABASE_ERRORS):
        return TabletStore(disk.database).read_last_sequence() > 0
    return False


def prepare_tablet(
    disk: Disk, tablet_id: int, plan: MissionPlan, tiles: Sequence[RebuiltTile], now: float
) -> None:
    """If `tiles` are the sortie's checkpoint, store it with its views, which saves their feed.

    Otherwise the running tablet finds the difference; see `reconciler`.
    """
    writer, sortie = MapWriter(disk, create_map_layout(plan, tablet_id)), plan.sortie
    initialize_witness(disk, tablet_id, plan)
    if compute_checkpoint_digest(t.checkpoint.origin for t in tiles) != sortie.checkpoint_digest:
        return
    file = CheckpointFile(disk.open_file, plan.mission_id, sortie.number, plan.grid.tile_count)
    model, version = SceneModel(plan.merge_rule), replace_epoch(1, sortie.first_epoch)
    for tile, (checkpoint, digests) in enumerate(tiles):
        file.write_tile(checkpoint)
        held, state = writer.newest_views.get(tile), checkpoint.load_state()
        if state and writer.is_loaded and (held is None or held.digest in digests):
            data = model.encode_view(model.build_view(state, Quality.FULL))
            view_id = ViewId(version, state.digest, Quality.FULL)
            writer.append_view(now, tile, view_id, data)
    writer.sync()
    file.mark_as_built(sortie.checkpoint_digest)
