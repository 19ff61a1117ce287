import tomllib
from pathlib import Path

import pytest

from tests.runtime.fakes import create_sender, create_world, run_fake_mission
from tilemesh.runtime.radio_models import ENTRY_POINT_GROUP
from tilemesh.scenario.errors import ScenarioError

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "radio_model"


def test_example_model_is_loaded_from_its_entry_point(tmp_path, monkeypatch):
    project = tomllib.loads((EXAMPLE_DIRECTORY / "pyproject.toml").read_text())["project"]
    ((name, target),) = project["entry-points"][ENTRY_POINT_GROUP].items()
    metadata_directory = tmp_path / "example-0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "entry_points.txt").write_text(f"[{ENTRY_POINT_GROUP}]\n{name}={target}")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)

    run = run_fake_mission(tmp_path, {4: create_sender(1, 3)}, create_world(radio={"model": name}))
    near, far = run.get_counters(1), run.get_counters(3)
    assert near.frames_lost == 0
    assert far.frames_lost / near.frames_received == pytest.approx((36 / 50) ** 4, abs=0.04)


def test_unknown_model_is_refused_before_anything_is_written(tmp_path):
    with pytest.raises(ScenarioError, match=r"radio\.model: 'nope'.*available: range"):
        run_fake_mission(tmp_path, {}, create_world(radio={"model": "nope"}))
    assert not (tmp_path / "run").exists()
