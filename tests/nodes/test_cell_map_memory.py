"""A drone makes room before it allocates the cell map."""

import msgspec

from testbed.nodes.swarm import build_small_world
from tilemesh.exploration import sector_table
from tilemesh.exploration.frontiers.cell_map import CellMap, estimate_cell_bytes
from tilemesh.nodes.navigation.roles import ExploringScout
from tilemesh.runtime.node_platform import NodePlatform

OVERRIDES = (
    *("building.width_m=64", "building.depth_m=64", "building.floors=2", "swarm.speed_m_s=4"),
    *("sensor.width=64", "sensor.height=48", "swarm.drones=5", "duration_s=900"),
)


def test_scout_with_a_full_memory_makes_room_for_the_cell_map(monkeypatch):
    def create_cell_map(*arguments):
        assert scout.get_memory_bytes() <= plan.memory_bytes
        return CellMap(*arguments)

    world = build_small_world(*OVERRIDES)
    plan = world.create_mission_plan(bytes(32))
    navigation = msgspec.structs.replace(plan.navigation, mode="explore")
    plan = msgspec.structs.replace(plan, navigation=navigation)
    platform = NodePlatform("scout", "1", None, (0.0, 0.0, 0.0), 0.0)
    scout, index = ExploringScout(plan.drone_count, plan, platform, 0.0), 0
    while scout.get_memory_bytes() + estimate_cell_bytes(plan) < plan.memory_bytes + 20_000:
        scout.handle_sensor_frame(index / 2, world.render_frame(plan.drone_count, index))
        index += 1
    monkeypatch.setattr(sector_table, "CellMap", create_cell_map)
    assert scout._navigation.table.start_cells()
    scout._navigation.nbytes = scout._navigation._count_bytes()
    assert scout.get_memory_bytes() <= plan.memory_bytes
