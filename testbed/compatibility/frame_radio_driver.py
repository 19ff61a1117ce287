"""Joins a running mission as one scout: python examples/hardware_driver.py DIR scout-005

DIR comes from `tilemesh plan`, and `tilemesh node` runs the other nodes. A simulated drone and a
UDP socket stand in for the devices; replace each method's body with the call to your own.
"""

import sys
from contextlib import closing
from pathlib import Path

from tilemesh.hardware import Hardware, UdpRadio, run_node
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.motion.drone import Drone
from tilemesh.world.world import build_world


class BenchDrone(Hardware):
    def __init__(self, world, radio):
        self._radio, self._drone = radio, Drone(world, radio.node_id)

    def get_time(self):
        return max(0.0, self._radio.get_time())

    def read_sensor(self):
        now = self.get_time()
        return self._drone.pop_frame(now) if self._drone.next_frame_s <= now else None

    def get_position(self):
        return self._drone.estimate_position(self.get_time())

    def get_flight_state(self):
        return self._drone.get_flight_state(self.get_time())

    def set_waypoint(self, position, yaw_rad):
        self._drone.set_waypoint(self.get_time(), position, yaw_rad)

    def land(self):
        self._drone.land(self.get_time())

    def tune_radio(self, channel, overhears):
        """UDP has no channels."""

    def send_frame(self, transmission):
        return self._radio.send_frame(transmission, self.get_position())

    def receive_frame(self, timeout_s):
        return self._radio.receive_frame(timeout_s)


def main(directory, name):
    world = build_world(RunDirectory(directory).read_scenario())
    with closing(UdpRadio(Path(directory, "configs", f"{name}.json"))) as radio:
        run_node(directory, name, BenchDrone(world, radio))


if __name__ == "__main__":
    main(*sys.argv[1:])
