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

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.archive.disk_import import import_replica_logs
from tilemesh.replication.archive.store import Archive
from tilemesh.replication.registers.holder import read_stored_writes
from tilemesh.replication.registers.writes import Write, is_operator_state
from tilemesh.runtime.disk import open_node_file
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.records import RunRecord, ShutdownRecord
from tilemesh.runtime.sortie_preparation import load_registers, prepare_sortie, prepare_tablets
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World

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
            writes = _import_disks(mission, earlier.plan, record.shutdowns)
            plan, tablet_ids = mission.plan, _list_running_tablets(mission)
            source_ids = [n for n in tablet_ids if plan.get_start_position(n) == plan.entrance]
            load_s = mission.start_s - earlier.world.launch.idle_s
            rebuilt = prepare_sortie(mission, tablet_ids, source_ids, load_s=load_s)
            load_registers(mission, writes)
            prepare_tablets(mission, rebuilt, mission.start_s)
            mission.directory.write_plan(mission.plan)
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


def _import_disks(
    mission: Mission, earlier_plan: MissionPlan, shutdowns: Sequence[ShutdownRecord]
) -> set[Write]:
    """Each tablet reads the last sortie's replicas that have landed at its entrance.

    Return the operator's writes on those disks, which a lost tablet may have saved.
    """
    writes = set[Write]()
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
                        writes.update(read_stored_writes(database))
                except sqlite3.DatabaseError as error:
                    _logger.warning("Cannot read the disk of %s: %s", item.node, error)
    return {write for write in writes if is_operator_state(write.key)}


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
