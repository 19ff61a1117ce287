"""Turns the tablets' archives into a sortie's checkpoint, plan and disks. No tablet is running."""

import math
import zlib
from collections.abc import Collection, Iterable, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tilemesh.exploration.resurvey.viewpoints import Camera
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.resurvey.briefing import create_briefing
from tilemesh.nodes.tablet.match_positions import list_match_positions
from tilemesh.nodes.tablet.sortie_start import has_views, prepare_tablet
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import MissionPlan, list_earlier_plans
from tilemesh.protocol.stations import estimate_distance, get_station
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.checkpoint.lineage import RebuiltTile, rebuild_tile
from tilemesh.replication.checkpoint.manifest import ManifestEntry, encode_manifest
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.registers.holder import load_writes
from tilemesh.replication.registers.membership import create_initial_configurations
from tilemesh.replication.registers.writes import Write
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.disk import SqliteDisk, open_node_file
from tilemesh.runtime.history_files import open_history
from tilemesh.runtime.mission import Mission
from tilemesh.scenario.errors import ScenarioError

_LOAD_BYTES_PER_S: Final = 1_000_000
_MAX_FLASH_FRACTION: Final = 0.5
_RECORD_OVERHEAD_BYTES: Final = 40


def prepare_sortie(
    mission: Mission,
    earlier_plan: MissionPlan,
    tablet_path: Path | None,
    *,
    load_s: float = math.inf,
    allows_blank: bool = True,
    has_map: bool = False,
) -> list[TileCheckpoint]:
    """Complete `mission.plan`, prepare the drones' disks, and return the checkpoint.

    It is built from the archives beside the database at `tablet_path`, and loaded within `load_s`.
    `has_map` says that another tablet has one, against which the scouts must match their poses.
    """
    tiles = range(mission.plan.grid.tile_count)
    rebuilt = [RebuiltTile(TileCheckpoint(Origin(t)), ManifestEntry(Origin(t))) for t in tiles]
    if tablet_path is not None:
        history = open_history(tablet_path, earlier_plan)
        rebuilt = [rebuild_tile(history, tile) for tile in tiles]
        has_map |= any(tile.checkpoint.snapshot for tile in rebuilt)
        has_map = has_map or has_tablet_views(tablet_path)
    if not (has_map or allows_blank):
        raise ScenarioError(
            "this tablet has no map. Prepare the sortie on a tablet that has one, or "
            "pass --no-map if none has"
        )
    plan = replace(mission.plan, earlier_plans=list_earlier_plans(earlier_plan))
    checkpoint = [tile.checkpoint for tile in rebuilt]
    manifest = encode_manifest([tile.entry for tile in rebuilt])
    model, states = SceneModel(plan.merge_rule), map(TileCheckpoint.load_state, checkpoint)
    views = {n: model.build_view(s, Quality.GEOMETRY) for n, s in enumerate(states) if s}
    positions = (*list_match_positions(plan, views), plan.tablet_positions[0]) * has_map
    sortie = replace(
        plan.sortie,
        manifest=manifest,
        checkpoint_digest=zlib.crc32(manifest),
        has_map=has_map,
        match_positions=positions,
    )
    if sortie.joined_at is None:  # Otherwise its scouts have left already.
        sensor = mission.scenario.sensor
        camera = Camera(sensor.range_m, math.atan(sensor.height / 2 / sensor.focal_length_pixels))
        sortie = replace(sortie, briefing=create_briefing(plan, views, camera))
    mission.plan = plan = replace(plan, sortie=sortie)
    mission.create_node_disks(
        [n for n in plan.drone_ids if mission.names[n] not in mission.destroyed_names]
    )
    load_bytes = _LOAD_BYTES_PER_S * load_s / plan.replica_count
    max_bytes = min(load_bytes, _MAX_FLASH_FRACTION * plan.flash_bytes)
    for node_id in plan.replica_ids:
        _load_replica(mission.get_database_path(node_id), plan, node_id, checkpoint, max_bytes)
    return checkpoint


def store_checkpoint(history: SiteHistory, checkpoint: Sequence[TileCheckpoint]) -> None:
    file = history.open_checkpoint(history.plan.sortie.number)
    for tile in checkpoint:
        file.write_tile(tile)
    file.sync()


def has_tablet_views(database_path: Path) -> bool:
    with _open_tablet_disk(database_path) as disk:
        return has_views(disk)


def prepare_tablets(mission: Mission, tablet_ids: Iterable[int], source: SiteHistory) -> None:
    """They take the archives and the checkpoint of `source` together with the plan."""
    for node_id in tablet_ids:
        plan = mission.get_node_plan(node_id, mission.start_s)
        open_history(mission.get_database_path(node_id), plan).add_history(source)
        with _open_tablet_disk(mission.get_database_path(node_id)) as disk:
            prepare_tablet(disk, node_id, plan, mission.start_s)


def load_registers(mission: Mission, writes: Collection[Write]) -> None:
    """Put `writes` on the sortie's first holders, from which every tablet then reads them."""
    for node_id in create_initial_configurations(mission.plan)[0].members:
        with closing(SqliteDisk(mission.get_database_path(node_id), None, use_fsync=False)) as disk:
            load_writes(disk.database, sorted(writes))
            disk.sync()


def _open_tablet_disk(database_path: Path) -> closing[SqliteDisk]:
    return closing(SqliteDisk(database_path, None, use_fsync=True))


def _load_replica(
    path: Path, plan: MissionPlan, node_id: int, tiles: Sequence[TileCheckpoint], max_bytes: float
) -> None:
    """Unmapped tiles come first, and then the shards that the replica is most likely to hold."""
    placement, station = plan_shards(plan), get_station(plan, node_id)
    ranks = [
        (node_id not in members, estimate_distance(plan, center, station), shard)
        for shard, (members, center) in enumerate(
            zip(placement.members, placement.centers, strict=True)
        )
    ]
    open_file = partial(open_node_file, path)
    file = CheckpointFile(open_file, plan.mission_id, plan.sortie.number, plan.grid.tile_count)
    for tile in sorted(
        tiles, key=lambda t: (bool(t.snapshot), ranks[placement.tile_shards[t.origin.tile]])
    ):
        max_bytes -= _RECORD_OVERHEAD_BYTES + len(tile.snapshot)
        if max_bytes >= 0 or not tile.snapshot:
            file.write_tile(tile)
