"""A mesh run of the first release, which inferred other bounds and floors, is scored again."""

import tarfile
from pathlib import Path

import pytest
import trimesh

from tilemesh import api


@pytest.mark.parametrize("scale", [1, 2], ids=["unchanged", "edited"])
def test_mesh_run_is_scored_against_the_building_that_it_flew(tmp_path, monkeypatch, scale):
    with tarfile.open(Path(__file__).with_name("mesh-run-0.1.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)  # `building.path` is relative.
    trimesh.load("building.ply").apply_scale(scale).export("building.ply")
    expected = api.Mission(tmp_path / "run").report
    report = api.evaluate_mission(tmp_path / "run").report
    assert report.is_clean
    assert report.reference_point_count == expected.reference_point_count
    assert report.flight_bound_s == expected.flight_bound_s
    assert report.recall_min == pytest.approx(expected.recall_min, abs=0.001)
