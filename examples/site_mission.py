"""Flies a site with every node on the hardware API: python examples/site_mission.py DIR [SECONDS]

The mission knows only a box, its floor levels and the entrance. Each node is a process with the
driver of hardware_driver.py, whose devices are simulated in a building that the mission never sees.
On a real site, each drone calls `run_node` on its own copy of DIR/plan.
"""

import multiprocessing
import subprocess
import sys
from contextlib import closing
from pathlib import Path

from hardware_driver import BenchDrone

from tilemesh.evaluation.precompilation import precompile_kernels
from tilemesh.hardware import FlightPhase, FlightState, UdpRadio, create_endpoint, run_node
from tilemesh.scenario.loader import load_scenario
from tilemesh.viewer.warm_up import PAGE_TASKS
from tilemesh.world.world import build_world

SITE = """
duration_s = {duration_s}
drain_s = 10

[building]
kind = "site"
search_bounds = [[0, 0, 0], [12, 12, 3]]
floor_levels_m = [0]
entrance = {entrance}

[swarm]
drones = 5

[radio]
shared_channel = true
channels = 4
"""
BUILDING = [
    "building={floors=1, width_m=12, depth_m=12, stairwells=1}",
    "swarm.drones=5",
    "faults=[]",
]


class BenchTablet(BenchDrone):
    """Stands at the entrance. Its sensor and its motion are never used."""

    def __init__(self, world, radio):
        self._radio, self._entrance = radio, world.flight_plan.stations[0].position

    def get_position(self):
        return self._entrance

    def get_flight_state(self):
        return FlightState(FlightPhase.LANDED, yaw_rad=0.0, remaining_s=0.0, has_autopilot=True)


def run_command(*arguments):
    command = [Path(sys.executable).with_name("tilemesh"), *map(str, arguments)]
    subprocess.run(command, check=True)


def fly_node(plan_path, name, world, viewer):
    with closing(UdpRadio(plan_path / "configs" / f"{name}.json")) as radio:
        if name == "tablet":
            run_node(plan_path, name, BenchTablet(world, radio), viewer=viewer)
        else:
            run_node(plan_path, name, BenchDrone(world, radio))


def main(output_directory, duration_s=60, host="127.0.0.1", start_in_s=15):
    root = Path(output_directory)
    root.mkdir(parents=True)
    world = build_world(load_scenario("field-demo", BUILDING))
    entrance = list(world.flight_plan.stations[0].position)
    (root / "site.toml").write_text(SITE.format(duration_s=duration_s, entrance=entrance))
    (root / "hosts").write_text(host)
    precompile_kernels(*PAGE_TASKS)  # Otherwise each node would compile them after the launch.
    options = "--hosts", root / "hosts", "--output", root / "plan", "--start-in", start_in_s
    run_command("plan", root / "site.toml", *options)

    viewer, context = create_endpoint(directory=root / "plan"), multiprocessing.get_context("fork")
    print(f"Tablet: {viewer.url}", flush=True)
    processes = [
        context.Process(target=fly_node, args=(root / "plan", path.name, world, viewer))
        for path in (root / "plan" / "nodes").iterdir()
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()

    run_command("collect", root / "plan", "--output", root / "run")
    run_command("export", root / "run", "--output", root / "map.ply")
    sys.exit(any(process.exitcode for process in processes))


if __name__ == "__main__":
    main(*sys.argv[1:])
