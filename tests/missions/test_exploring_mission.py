"""The real nodes explore over the shared channel, rest, and return to a marked region."""

import numpy as np

from testbed.exploration.worlds import create_world
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.simulator.simulator import simulate
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.tablet_map import TabletMap


def test_swarm_maps_every_tile_rests_and_takes_off_for_a_priority_region(tmp_path):
    world = create_world("building.floors=1", "duration_s=200")
    tablets, phases = [], []

    def monitor_mission(t, telemetry):
        activities = {record.status.get("activity") for record in telemetry.values()}
        is_at_rest = activities == {None, "relaying", "idle"}
        if is_at_rest and not phases:
            phases.append("rest")
            tablets[-1].set_priority_tiles([15])
        elif phases == ["rest"] and "exploring" in activities:
            phases.append("flight")
        return len(phases) == 2

    options = RunOptions(monitor=monitor_mission, tablet_hook=lambda node, *_: tablets.append(node))
    simulate(world, tmp_path, options)
    assert phases == ["rest", "flight"]
    views = TabletMap(find_tablet_directory(tmp_path)).archive.read_snapshot(np.inf).views
    assert len(views) == world.grid.tile_count
