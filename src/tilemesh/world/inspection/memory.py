"""Refuses a mission whose swarm, sensor or navigation does not fit into a drone's memory."""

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
    plan = world.create_mission_plan(b"")
    if swarm.is_exploring:
        setting_bytes['swarm.navigation = "explore"'] = estimate_flight_bytes(plan)
    fixed_bytes = estimate_min_memory_bytes(0)
    queue_bytes = estimate_min_memory_bytes(plan.drone_count - plan.replica_count) - fixed_bytes
    if queue_bytes > sum(setting_bytes.values()):  # A replica's queues fill once it has landed.
        setting_bytes = {"the queues of swarm.drones": queue_bytes}
    required_bytes = fixed_bytes + sum(setting_bytes.values())
    if required_bytes > swarm.memory_bytes:
        parts = ", and ".join(f"{count:,} for {key}" for key, count in setting_bytes.items())
        raise ScenarioError(
            f"swarm.memory_bytes is {swarm.memory_bytes:,}, but a drone needs at least "
            f"{required_bytes:,} bytes, including {parts}"
        )
