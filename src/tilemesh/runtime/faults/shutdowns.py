"""The end of `swarm.radio_time_s`, which takes a drone's disk unless it is at an entrance."""

import math
from typing import Final

from tilemesh.protocol.hardware import FlightPhase
from tilemesh.runtime.flight_log import read_legs
from tilemesh.runtime.json_files import read_json, write_json
from tilemesh.runtime.records import ShutdownRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import World

_MAX_ENTRANCE_DISTANCE_M: Final = 3.0
_DIRECTORY_NAME: Final = "shutdowns"


def find_landing_entrance(
    world: World, directory: RunDirectory, node_id: int, name: str, t: float
) -> int | None:
    """Return the number of the entrance at which the drone has landed, if there is one."""
    legs = read_legs(world, directory, node_id, name)
    motion = legs[-1] if legs else world.flight_plan.flights[node_id]
    distances_m = [math.dist(motion.get_position(t), entrance) for entrance in world.entrances]
    if motion.get_phase(t) is not FlightPhase.LANDED or min(distances_m) > _MAX_ENTRANCE_DISTANCE_M:
        return None
    return distances_m.index(min(distances_m))


def write_shutdown(directory: RunDirectory, record: ShutdownRecord) -> None:
    """Call this before the disk is removed: a run that is killed writes no other record of that."""
    (directory.path / _DIRECTORY_NAME).mkdir(exist_ok=True)
    write_json(directory.path / _DIRECTORY_NAME / f"{record.node}.json", record)


def read_shutdowns(directory: RunDirectory) -> list[ShutdownRecord]:
    paths = sorted(directory.path.glob(f"{_DIRECTORY_NAME}/[!.]*.json"))
    return [read_json(path, ShutdownRecord) for path in paths]
