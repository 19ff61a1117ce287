"""Flies a scenario's sorties into one run directory.

A sortie that joins another is flown with that; see `scenario.launches`. No node runs between the
end of one sortie's logs and the start of the next ones. Before that start, the harness does what
the operator does with `tilemesh sortie --yes`: the tablet at the entrance, or else the lowest one,
builds the checkpoint from its own archives, and the others take both together with the plan.
"""

import sqlite3
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.registers.writes import Write
from tilemesh.runtime.history_files import import_replica_disks, open_history
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.records import RunRecord, ShutdownRecord
from tilemesh.runtime.sortie_preparation import (
    has_tablet_views,
    load_registers,
    prepare_sortie,
    prepare_tablets,
    store_checkpoint,
)
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World

_DISK_DELAY_S: Final = 300.0
"""From the end of a drone's radio until a tablet can read its disk."""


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
            _prepare_disks(mission, earlier, record.shutdowns)
        except KeyboardInterrupt:
            record = replace(record, end_reason="interrupted", valid=False)
        except (OSError, sqlite3.Error) as error:
            raise ScenarioError(f"cannot prepare sortie {number}: {error}") from error
        else:
            record = join_records(record, fly_mission(mission))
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


def _prepare_disks(mission: Mission, earlier: Mission, shutdowns: Sequence[ShutdownRecord]) -> None:
    tablet_ids, writes = _list_running_tablets(mission), set[Write]()
    for tablet_id in tablet_ids:
        history = open_history(mission.get_database_path(tablet_id), earlier.plan)
        replica_ids = _list_landed_replicas(mission, tablet_id, earlier.plan, shutdowns)
        writes |= import_replica_disks(history, mission.directory, replica_ids)
    get_position, entrance = mission.plan.get_start_position, mission.plan.entrance
    source_id = min(tablet_ids, key=lambda n: get_position(n) != entrance, default=None)
    has_map = any(has_tablet_views(mission.get_database_path(n)) for n in tablet_ids)
    load_s = mission.start_s - earlier.world.launch.idle_s
    path = None if source_id is None else mission.get_database_path(source_id)
    checkpoint = prepare_sortie(mission, earlier.plan, path, load_s=load_s, has_map=has_map)
    load_registers(mission, writes)
    if path is not None:
        source = open_history(path, mission.plan)
        store_checkpoint(source, checkpoint)
        prepare_tablets(mission, tablet_ids, source)
    mission.directory.write_plan(mission.plan)


def _list_landed_replicas(
    mission: Mission, tablet_id: int, earlier_plan: MissionPlan, shutdowns: Sequence[ShutdownRecord]
) -> list[int]:
    """Return the last sortie's replicas whose disks the tablet can read, at its entrance."""
    entrance = mission.world.entrances.index(mission.plan.get_start_position(tablet_id))
    names = {
        item.node
        for item in shutdowns
        if item.entrance == entrance and item.t + _DISK_DELAY_S <= mission.start_s
    }
    return [n for n in earlier_plan.replica_ids if earlier_plan.get_node_name(n) in names]


def join_records(earlier: RunRecord, later: RunRecord) -> RunRecord:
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
