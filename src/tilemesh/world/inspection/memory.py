"""Refuses a mission whose sensor or navigation does not fit into a drone's memory."""

from tilemesh.nodes.mesh_node import count_excess_frame_bytes
from tilemesh.nodes.navigation.navigation import estimate_flight_bytes
from tilemesh.nodes.replica.node import estimate_min_memory_bytes
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World


def check_memory(world: World) -> None:
    """Raise ScenarioError unless `swarm.memory_bytes` holds them beside a node's other state."""
    sensor, swarm = world.scenario.sensor, world.scenario.swarm
    setting_bytes = {}
    if frame_bytes := count_excess_frame_bytes(sensor.width * sensor.height):
        setting_bytes["sensor.width and sensor.height"] = frame_bytes
    if swarm.is_exploring:
        plan = world.create_mission_plan(b"")
        setting_bytes['swarm.navigation = "explore"'] = estimate_flight_bytes(plan)
    required_bytes = estimate_min_memory_bytes(0) + sum(setting_bytes.values())
    if setting_bytes and required_bytes > swarm.memory_bytes:
        parts = ", and ".join(f"{count:,} for {key}" for key, count in setting_bytes.items())
        raise ScenarioError(
            f"swarm.memory_bytes is {swarm.memory_bytes:,}, but a drone needs at least "
            f"{required_bytes:,} bytes, including {parts}"
        )
