"""A node of `tilemesh mujoco`: `python -m tilemesh.cli.mujoco_node CLOCK_DESCRIPTOR node ...`."""

import sys

from tilemesh.cli.main import main
from tilemesh.mujoco_swarm.physics_clock import PhysicsClock
from tilemesh.runtime.launch.clock import set_uptime_source

if __name__ == "__main__":
    set_uptime_source(PhysicsClock(int(sys.argv.pop(1))).read_uptime)
    main()
