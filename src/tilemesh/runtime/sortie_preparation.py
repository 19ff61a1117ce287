"""Turns the tablets' archives into a sortie's checkpoint, plan and disks. No tablet is running."""

import math
from collections.abc import Collection, Mapping, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tilemesh.exploration.resurvey.viewpoints import Camera
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.resurvey.briefing import create_briefing
from tilemesh.nodes.tablet.match_positions import list_match_positions
from tilemesh.nodes.tablet.sortie_start import build_checkpoint, has_views, prepare_tablet
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_distance, get_station
from tilemesh.replication.checkpoint.history import RebuiltTile
from tilemesh.replication.checkpoint.records import (
    Origin,
    TileCheckpoint,
    compute_checkpoint_digest,
)
from tilemesh.replication.checkpoint.selection import select_checkpoint, select_most_advanced
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.registers.holder import load_writes
from tilemesh.replication.registers.membership import create_initial_configurations
from tilemesh.replication.registers.writes import Write
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.disk import SqliteDisk, open_node_file
from tilemesh.runtime.mission import Mission
from tilemesh.scenario.errors import ScenarioError

_LOAD_BYTES_PER_S: Final = 1_000_000
_MAX_FLASH_FRACTION: Final = 0.5
_RECORD_OVERHEAD_BYTES: Final = 40


def prepare_sortie(
    mission: Mission,
    tablet_ids: Collection[int],
    source_ids: Collection[int],
    *,
    load_s: float = math.inf,
    allows_blank: bool = True,
) -> dict[int, list[RebuiltTile]]:
    """Complete `mission.plan`, prepare the drones' disks, and return the checkpoint of each tablet.

    The most advanced of `source_ids` has `load_s` to load its checkpoint onto the replicas.
    """
    plan, rebuilt, has_map = mission.plan, {}, False
    for node_id in tablet_ids:
        with _open_tablet_disk(mission, node_id) as disk:
            rebuilt[node_id] = tiles = build_checkpoint(disk, plan)
            has_map |= any(tile.checkpoint.snapshot for tile in tiles) or has_views(disk)
    if not (has_map or allows_blank):
        raise ScenarioError(
            f"{mission.directory.path} has no map. Prepare the sortie on a tablet that has one, or "
            "pass --no-map if none has"
        )
    candidates = {n: [tile.checkpoint for tile in tiles] for n, tiles in rebuilt.items()}
    blank = [TileCheckpoint(Origin(tile)) for tile in range(plan.grid.tile_count)]
    local = select_most_advanced((candidates[node_id] for node_id in source_ids), blank)
    checkpoint = select_checkpoint(plan, local, select_most_advanced(candidates.values(), blank))
    loaded = [tile for tile, own in zip(checkpoint, local, strict=True) if tile == own]
    digest = compute_checkpoint_digest(tile.origin for tile in checkpoint)
    model, states = SceneModel(plan.merge_rule), map(TileCheckpoint.load_state, local)
    views = {n: model.build_view(s, Quality.GEOMETRY) for n, s in enumerate(states) if s}
    positions = (*list_match_positions(plan, views), plan.tablet_positions[0]) * has_map
    sortie = replace(
        plan.sortie, checkpoint_digest=digest, has_map=has_map, match_positions=positions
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
        _load_replica(mission.get_database_path(node_id), plan, node_id, loaded, max_bytes)
    return rebuilt


def prepare_tablets(mission: Mission, rebuilt: Mapping[int, list[RebuiltTile]], now: float) -> None:
    """From here on, their disks have the sortie's first versions, so it must not be abandoned."""
    for node_id, tiles in rebuilt.items():
        with _open_tablet_disk(mission, node_id) as disk:
            prepare_tablet(disk, node_id, mission.get_node_plan(node_id, now), tiles, now)


def load_registers(mission: Mission, writes: Collection[Write]) -> None:
    """Put `writes` on the sortie's first holders, from which every tablet then reads them."""
    for node_id in create_initial_configurations(mission.plan)[0].members if writes else ():
        with closing(SqliteDisk(mission.get_database_path(node_id), None, use_fsync=False)) as disk:
            load_writes(disk.database, sorted(writes))
            disk.sync()


def _open_tablet_disk(mission: Mission, node_id: int) -> closing[SqliteDisk]:
    return closing(SqliteDisk(mission.get_database_path(node_id), None, use_fsync=True))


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
