"""`flights/NAME.jsonl`: the legs and sensor poses of each steered drone, outside its node's disk.

It is the drone's physical state across restarts, and the scorer's source of the frames taken.
"""

import logging
from collections.abc import Callable

import msgspec

from tilemesh.runtime.line_files import LineWriter
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.run_directory import RunDirectory, read_complete_lines
from tilemesh.world.motion.drone import Drone, FlightRecord
from tilemesh.world.motion.steering import Kinematics, Leg
from tilemesh.world.world import World

LegPublisher = Callable[[int, Leg], None]
_logger = logging.getLogger(__name__)


def read_legs(world: World, directory: RunDirectory, node_id: int, name: str) -> list[Leg]:
    """Return a drone's legs from its launch on. A node that does not steer has none."""
    if not world.is_steered(node_id):
        return []
    path, decoder = directory.get_flight_log_path(name), msgspec.json.Decoder(FlightRecord)
    legs = [Kinematics(world).create_launch_leg(node_id)]
    for line_number, line in enumerate(read_complete_lines(path), 1):
        try:
            if isinstance(record := decoder.decode(line), Leg):
                legs.append(record)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            _logger.warning("Skipping the damaged line %d of %s: %s", line_number, path, error)
    return legs


def restore_position(mission: Mission, node_id: int, publish_leg: LegPublisher) -> list[Leg]:
    """Publish the last logged leg of a drone whose node is not running, and return all legs."""
    world, own_id = mission.locate_drone(node_id)
    legs = read_legs(world, mission.directory, own_id, mission.names[node_id])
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
    return Drone(*mission.locate_drone(node_id), boot_s, legs, write_record)
