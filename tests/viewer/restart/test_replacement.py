"""A replacement for the tablet starts alone, with a clock that is before the launch."""

import shutil
from contextlib import closing

import pytest

from testbed.browser import wait_until
from testbed.nodes.swarm import build_small_world
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_files import open_node_disk
from tilemesh.runtime.node_platform import NodePlatform
from tilemesh.runtime.options import DEFAULT_OPTIONS
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.server import create_viewer_hook


@pytest.mark.parametrize(
    ("has_launch_disk", "now"), [(True, 0), (True, 60), (False, 0), (False, 60)]
)
def test_only_the_launch_disk_at_the_launch_is_a_first_boot(tmp_path, has_launch_disk, now):
    def get_time():
        times_s.append(clock_s)
        return clock_s

    world, times_s, clock_s = build_small_world(), [], 0
    plan = world.create_mission_plan(b"key")
    mission = Mission(world, plan, tmp_path, DEFAULT_OPTIONS)
    mission.create_directory()
    directory = mission.directory.get_node_directory("tablet")
    if not has_launch_disk:
        shutil.rmtree(directory)
        directory.mkdir()
    with closing(open_node_disk(mission.directory, plan, TABLET_ID, use_fsync=False)) as disk:
        platform = NodePlatform("tablet", "seed", disk, plan.entrance, 0.0)
        platform.is_launch_boot = True
        tablet = Tablet(plan, platform, 0.0)
        stop_viewer = create_viewer_hook(create_endpoint("127.0.0.1", 0))(
            tablet, directory, get_time
        )
        tablet.poll(clock_s := now)
        call_count = len(times_s)
        wait_until(lambda: len(times_s) > call_count + 1)
        stop_viewer(False)
        is_resyncing = TabletStore(disk.database).read_status().resync_deadline_s > now
    is_first_boot = has_launch_disk and now < 1
    assert (not tablet.operator_state.is_fetching, not is_resyncing) == (is_first_boot,) * 2
