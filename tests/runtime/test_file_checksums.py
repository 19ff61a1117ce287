"""No flipped bit in a plan or a record of the mission time changes what a node reads."""

from contextlib import suppress

import pytest

from testbed.runtime.fakes import create_world
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.deployment.host_time import HOST_TIME_NAME, read_host_record, write_host_time
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH
from tilemesh.runtime.launch.files import LaunchFiles, LaunchRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


@pytest.mark.parametrize("name", ["plan.json", "launches/tablet.json", HOST_TIME_NAME])
def test_flipped_bit_is_refused_or_changes_nothing(tmp_path, name):
    world, directory = create_world(), RunDirectory(tmp_path)
    directory.create(world.scenario, plan := world.create_mission_plan(bytes(32)))
    LaunchFiles(directory, plan, TABLET_ID).write_record(LaunchRecord(PLANNED_LAUNCH, 123.0))
    write_host_time(directory, 123.0)
    read_file = {
        "plan.json": directory.read_plan,
        "launches/tablet.json": lambda: LaunchFiles(directory, plan, TABLET_ID).record,
        HOST_TIME_NAME: lambda: read_host_record(directory),
    }[name]
    expected, data = read_file(), (tmp_path / name).read_bytes()
    assert expected is not None
    for offset, byte in enumerate(data):
        for mask in (0x01, 0x80):
            (tmp_path / name).write_bytes(data[:offset] + bytes([byte ^ mask]) + data[offset + 1 :])
            with suppress(ScenarioError):
                assert read_file() in (expected, None), f"offset {offset}, mask {mask}"
