"""`flights/NAME.jsonl`: the legs and sensor poses of each steered drone, outside its node's disk.

It is the drone's physical state across restarts, and the scorer's source of the frames taken.
"""

from collections.abc import Callable
from typing import cast

import msgspec

from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.run_directory import RunDirectory, read_records
from tilemesh.world.motion.drone import Drone, FlightRecord
from tilemesh.world.motion.steering import Kinematics, Leg
from tilemesh.world.world import World

LegPublisher = Callable[[int, Leg], None]


def read_legs(world: World, directory: RunDirectory, node_id: int, name: str) -> list[Leg]:
    """Return a drone's legs from its launch on. A node that does not steer has none."""
    if not world.is_steered(node_id):
        return []
    records = read_records(
        directory.get_flight_log_path(name), cast("type[FlightRecord]", FlightRecord)
    )
    legs = (record for record in records if isinstance(record, Leg))
    return [Kinematics(world).create_launch_leg(node_id), *legs]


def restore_position(mission: Mission, node_id: int, publish_leg: LegPublisher) -> list[Leg]:
    """Publish the last logged leg of a drone whose node is not running, and return all legs."""
    legs = read_legs(mission.world, mission.directory, node_id, mission.names[node_id])
    if legs:
        publish_leg(node_id, legs[-1])
    return legs


def resume_drone(
    mission: Mission,
    node_id: int,
    boot_s: float,
    use_fsync: bool,
    publish: LegPublisher | None = None,
) -> Drone:
    """Return the drone as earlier boots left it. It logs its records, and publishes its legs."""
    publish_leg = publish or mission.positions.set_leg
    log = LineWriter(mission.directory.get_flight_log_path(mission.names[node_id]), use_fsync)

    def write_record(record: FlightRecord) -> None:
        log.lines.append(msgspec.json.encode(record))
        log.flush()
        if isinstance(record, Leg):
            publish_leg(node_id, record)

    legs = restore_position(mission, node_id, publish_leg)
    return Drone(mission.world, node_id, boot_s, legs, write_record)
