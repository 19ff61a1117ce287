import resource

import pytest

from testbed.world.small_worlds import build_small_world
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.loader import load_scenario
from tilemesh.world.inspection.checks import check_mission
from tilemesh.world.world import build_world

WIDE = ["building.width_m=512", "building.depth_m=512"]


def test_building_beyond_the_volume_limit_is_refused():
    with pytest.raises(ScenarioError, match="volume is 50,331,648 m³"):
        build_world(load_scenario("demo", [*WIDE, "building.floors=64", "model.tile_m=16"]))


def test_building_beyond_the_address_space_limit_is_refused(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (2_000_000_000, 2_000_000_000))
    with pytest.raises(ScenarioError, match=r"12\.6 GB of memory.* 2\.0 GB"):
        build_world(load_scenario("demo", [*WIDE, "building.floors=4"]))


@pytest.mark.parametrize(("flash_bytes", "expected"), [(200_000, True), (2_000_000, False)])
def test_small_flash_gets_a_warning(flash_bytes, expected):
    warnings = check_mission(build_small_world(f"swarm.flash_bytes={flash_bytes}"))
    assert any("swarm.flash_bytes" in warning for warning in warnings) == expected
