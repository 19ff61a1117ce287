"""Flies a scenario's sorties into one run directory.

A sortie that joins another is flown with that; see `scenario.launches`. No node runs between the
end of one sortie's logs and the start of the next ones. Before that start, each running tablet
rebuilds the map from its own archives. One at the sortie's entrance loads that checkpoint onto the
replicas, and the others learn only the plan, which has the checkpoint's digest.
"""

import logging
import sqlite3
from collections.abc import Callable, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.match_positions import list_match_positions
from tilemesh.nodes.tablet.sortie_start import build_checkpoint, prepare_tablet
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_distance, get_station
from tilemesh.replication.archive.disk_import import import_replica_logs
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.checkpoint.records import (
    Origin,
    TileCheckpoint,
    compute_checkpoint_digest,
)
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.disk import SqliteDisk, open_node_file
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.records import RunRecord, ShutdownRecord
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World

_LOAD_BYTES_PER_S: Final = 1_000_000
_MAX_FLASH_FRACTION: Final = 0.5
_RECORD_OVERHEAD_BYTES: Final = 40
_DISK_DELAY_S: Final = 300.0
"""From the end of a drone's radio until a tablet can read its disk."""
_logger = logging.getLogger(__name__)


def fly_sorties(
    world: World,
    output_directory: str | Path,
    options: RunOptions,
    key: bytes,
    fly_mission: Callable[[Mission], RunRecord],
) -> RunRecord:
    """`fly_mission` runs the nodes of one sortie. This writes `run.json`."""
    mission = Mission(world, world.create_mesh_plan(key), output_directory, options)
    mission.create_directory()
    record = fly_mission(mission)
    for number in (item.sortie.number for item in world.launches[1:] if item.sortie.has_logs):
        if record.end_reason in ("stopped", "interrupted"):
            break
        earlier, sortie_world = mission, world.select_sortie(number)
        mission = Mission(
            sortie_world, sortie_world.create_mesh_plan(key), output_directory, options
        )
        mission.destroyed_names = {n for f in record.faults if f.kind == "destroy" for n in f.nodes}
        mission.destroyed_names |= {collision.node for collision in record.collisions}
        try:
            _import_disks(mission, earlier.plan, record.shutdowns)
            _prepare_sortie(mission, earlier.world.launch.idle_s)
        except KeyboardInterrupt:
            record = replace(record, end_reason="interrupted", valid=False)
        except (OSError, sqlite3.Error) as error:
            raise ScenarioError(f"cannot prepare sortie {number}: {error}") from error
        else:
            record = _join_records(record, fly_mission(mission))
    mission.directory.write_run(record)
    return record


def _list_running_tablets(mission: Mission) -> list[int]:
    tablets = zip(mission.plan.tablet_ids, mission.scenario.all_tablets, strict=True)
    return [
        node_id
        for node_id, tablet in tablets
        if tablet.start_s < mission.start_s
        and mission.names[node_id] not in mission.destroyed_names
    ]


def _import_disks(
    mission: Mission, earlier_plan: MissionPlan, shutdowns: Sequence[ShutdownRecord]
) -> None:
    """Each tablet reads the last sortie's replicas that have landed at its entrance."""
    replica_names = earlier_plan.list_names(earlier_plan.replica_ids)
    for tablet_id in _list_running_tablets(mission):
        open_file = partial(open_node_file, mission.get_database_path(tablet_id))
        archive = Archive(open_file, earlier_plan.mission_id, earlier_plan.sortie.number)
        entrance = mission.world.entrances.index(mission.plan.get_start_position(tablet_id))
        for item in shutdowns:
            is_readable = item.entrance == entrance and item.t + _DISK_DELAY_S <= mission.start_s
            if is_readable and item.node in replica_names:
                try:
                    with closing(mission.directory.open_database(item.node)) as database:
                        import_replica_logs(archive, database)
                except sqlite3.DatabaseError as error:
                    _logger.warning("Cannot read the disk of %s: %s", item.node, error)


def _prepare_sortie(mission: Mission, idle_since_s: float) -> None:
    plan = mission.plan

    def open_disk(node_id: int) -> closing[SqliteDisk]:
        return closing(SqliteDisk(mission.get_database_path(node_id), None, use_fsync=False))

    rebuilt = {}
    for node_id in _list_running_tablets(mission):
        with open_disk(node_id) as disk:
            rebuilt[node_id] = build_checkpoint(disk, plan)
    candidates = [
        [tile.checkpoint for tile in tiles]
        for node_id, tiles in rebuilt.items()
        if plan.get_start_position(node_id) == plan.entrance
    ]
    blank = [TileCheckpoint(Origin(tile)) for tile in range(plan.grid.tile_count)]
    checkpoint = max(candidates, key=lambda c: sum(t.origin.version for t in c), default=blank)
    digest = compute_checkpoint_digest(tile.origin for tile in checkpoint)
    has_map = any(tile.checkpoint.snapshot for tiles in rebuilt.values() for tile in tiles)
    model, states = SceneModel(plan.merge_rule), map(TileCheckpoint.load_state, checkpoint)
    views = {n: model.build_view(s, Quality.GEOMETRY) for n, s in enumerate(states) if s}
    positions = (*list_match_positions(plan, views), plan.tablet_positions[0]) * has_map
    sortie = replace(
        plan.sortie, checkpoint_digest=digest, has_map=has_map, match_positions=positions
    )
    mission.plan = plan = replace(plan, sortie=sortie)
    for node_id, tiles in rebuilt.items():
        with open_disk(node_id) as disk:
            prepare_tablet(disk, node_id, mission.get_node_plan(node_id, mission.start_s), tiles)
    mission.directory.write_plan(replace(plan, joined=()))
    mission.create_node_disks(
        [n for n in plan.drone_ids if mission.names[n] not in mission.destroyed_names]
    )
    load_bytes = _LOAD_BYTES_PER_S * (plan.sortie.start_s - idle_since_s) / plan.replica_count
    max_bytes = min(load_bytes, _MAX_FLASH_FRACTION * plan.flash_bytes)
    for node_id in plan.replica_ids:
        _load_replica(mission.get_database_path(node_id), plan, node_id, checkpoint, max_bytes)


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
    file = CheckpointFile(open_file, plan.mission_id, plan.sortie.number, len(tiles))
    for tile in sorted(
        tiles, key=lambda t: (bool(t.snapshot), ranks[placement.tile_shards[t.origin.tile]])
    ):
        max_bytes -= _RECORD_OVERHEAD_BYTES + len(tile.snapshot)
        if max_bytes >= 0 or not tile.snapshot:
            file.write_tile(tile)


def _join_records(earlier: RunRecord, later: RunRecord) -> RunRecord:
    """`speed` and the stalls are those of the worst sortie."""
    return replace(
        later,
        speed=min(earlier.speed, later.speed),
        valid=earlier.valid and later.valid,
        invalid_reasons=earlier.invalid_reasons + later.invalid_reasons,
        violations=earlier.violations + later.violations,
        process_count=max(earlier.process_count, later.process_count),
        faults=earlier.faults + later.faults,
        collisions=earlier.collisions + later.collisions,
        shutdowns=earlier.shutdowns + later.shutdowns,
        peak_pss_bytes=max(earlier.peak_pss_bytes, later.peak_pss_bytes),
        mean_stall_share=max(earlier.mean_stall_share, later.mean_stall_share),
        worst_stall_share=max(earlier.worst_stall_share, later.worst_stall_share),
        station_checksum_m=earlier.station_checksum_m,
    )
