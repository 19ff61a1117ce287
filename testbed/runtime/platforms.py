"""A platform without a driver loop, whose `now` the test sets."""

from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.simulated_devices import SimulatedDrone


def create_drone_platform(drone):
    platform = NodePlatform("scout", "1", None, (0.0, 0.0, 0.0), 0.0)
    platform.flight = SimulatedDrone(drone, platform)
    return platform
