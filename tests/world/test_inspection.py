import re
from dataclasses import replace

import numpy as np
import pytest
import trimesh
from PIL import Image
from typer.testing import CliRunner

from testbed.world.small_worlds import SMALL, build_small_world
from tilemesh.cli.main import app
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.inspection.checks import check_building, check_mission


def test_command_prints_the_plan_and_draws_it(tmp_path):
    options = [f"--set={override}" for override in [*SMALL, "duration_s=300"]]
    picture_path = tmp_path / "plan.png"
    result = CliRunner().invoke(app, ["inspect", "demo", *options, f"--output={picture_path}"])
    assert result.exit_code == 0
    for expected in ("12.0 x 14.0 x 6.0 m", "24 (3 x 4 x 2)", "Floor 1", "No warnings."):
        assert expected in result.output
    pixels = np.asarray(Image.open(picture_path).convert("RGB"))
    assert (pixels[:-60] == (255, 215, 0)).all(axis=2).any(), "expected relay markers"


def inspect_box(directory, size_m, *overrides):
    trimesh.creation.box(size_m).export(directory / "site.stl")
    scenario_path = directory / "site.toml"
    scenario_path.write_text(
        '[building]\nkind = "mesh"\npath = "site.stl"\nscale = 1\nup_axis = "z"'
    )
    options = [f"--set={override}" for override in ("swarm.drones=6", *overrides)]
    return CliRunner().invoke(
        app, ["inspect", str(scenario_path), f"--output={directory / 'plan.png'}", *options]
    )


def test_oversized_building_is_refused_with_its_size(tmp_path):
    result = inspect_box(tmp_path, [1500, 1500, 400])
    assert isinstance(result.exception, ScenarioError)
    assert re.search(r"1,50\d x 1,50\d .*building\.scale", str(result.exception))


def test_building_that_cannot_be_flown_is_still_described_and_drawn(tmp_path):
    result = inspect_box(tmp_path, [9, 9, 3], "building.entrance=[50, 0, 0]")
    assert isinstance(result.exception, ScenarioError)
    assert "building.entrance" in str(result.exception)
    assert "12 faces" in result.output
    assert "Entrance" in result.output
    assert (tmp_path / "plan.png").exists()


@pytest.mark.parametrize("scale", [0.05, 100])
def test_implausible_size_is_named(scale):
    building = build_small_world().building
    vertices, bounds = building.vertices * scale, np.multiply(building.bounds, scale)
    building = replace(building, generated=False, vertices=vertices, bounds=bounds)
    assert [text for text in check_building(building) if "building.scale" in text]


@pytest.mark.parametrize(
    ("overrides", "warning"),
    [
        (["duration_s=5"], "The first sweep ends at"),
        (["swarm.flight_time_s=5"], "swarm.flight_time_s is 5"),
        (["swarm.memory_bytes=500000"], "swarm.memory_bytes is 500,000"),
        (["faults[0].at_s=500"], "faults[0].at_s = 500"),
        (["radio.range_m=3", "swarm.replicas=3"], "out of range of every replica"),
    ],
)
def test_mission_problem_is_named(overrides, warning):
    assert [text for text in check_mission(build_small_world(*overrides)) if warning in text]
