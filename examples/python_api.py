"""Flies a small mission in virtual time, then reads the map that reached the tablet.

Usage: python examples/python_api.py OUTPUT_DIRECTORY
"""

import sys

from tilemesh import api
from tilemesh.protocol.geometry import CELL_FREE

OVERRIDES = [
    "duration_s=70",
    "faults=[]",
    "building.floors=2",
    "building.width_m=16",
    "building.depth_m=12",
    "building.stairwells=1",
    "swarm.drones=8",
]


def main(output_directory: str) -> None:
    scenario = api.load_scenario("demo", OVERRIDES, seed=3)
    mission = api.run_mission(scenario, output_directory, mode="simulate", stop_when_usable=True)
    report = mission.report
    print(f"usable after {report.time_to_usable_s} s, {len(report.violations)} violations")

    for at_s in (20, report.end_s):
        tiles = [mission.read_tile(tile_id, at_s) for tile_id in mission.list_tiles(at_s)]
        triangle_count = sum(len(tile.surface.faces) for tile in tiles if tile)
        free_cell_count = sum(int((tile.cells == CELL_FREE).sum()) for tile in tiles if tile)
        free_m3 = free_cell_count * mission.grid.cell_m**3
        print(f"at {at_s:.0f} s: {triangle_count} triangles, {free_m3:.0f} m3 of free space")


if __name__ == "__main__":
    main(sys.argv[1])
