"""The Python API refuses bad arguments before they reach a mission or a compiled kernel."""

import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tilemesh import api


def test_edited_scenario_is_validated(tmp_path):
    scenario = api.load_scenario("demo", ["duration_s=1", "drain_s=0", "faults=[]"])
    scenario = replace(scenario, merge=replace(scenario.merge, max_base_age=256))
    with pytest.raises(api.ScenarioError, match="max_base_age"):
        api.run_mission(scenario, tmp_path / "run", mode="simulate")
    assert not (tmp_path / "run").exists()


def test_sample_colors_checks_its_indices_and_shapes(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "compatibility/run-third-release.tar.xz") as file:
        file.extractall(tmp_path, filter="data")
    surface = api.Mission(tmp_path / "run").read_tile(0).surface
    assert surface.sample_colors(np.array([0]), surface.vertices[:1]).shape == (1, 3)
    with pytest.raises(ValueError, match="shape"):
        surface.sample_colors(np.array([0, 1]), surface.vertices[:1])
    for index in (-1, len(surface.faces)):
        with pytest.raises(IndexError, match="face_indices"):
            surface.sample_colors(np.array([index]), surface.vertices[:1])
