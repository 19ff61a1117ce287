"""Mesh runs of the first release, which inferred other bounds and floors, are scored again."""

import tarfile
from contextlib import suppress
from pathlib import Path

import pytest
import trimesh

from tilemesh import api


@pytest.fixture
def extract_run(tmp_path, monkeypatch):
    def extract_archive(name):
        with tarfile.open(Path(__file__).with_name(f"{name}-run-0.1.0.tar.xz")) as archive:
            archive.extractall(tmp_path, filter="data")
        return api.Mission(tmp_path / "run")

    monkeypatch.chdir(tmp_path)  # `building.path` is relative.
    return extract_archive


def check_scores(mission):
    expected = mission.report
    report = api.evaluate_mission(mission.directory).report
    assert report.is_clean
    assert report.reference_point_count == expected.reference_point_count
    assert report.flight_bound_s == expected.flight_bound_s
    assert report.recall_min == pytest.approx(expected.recall_min, abs=0.001)


@pytest.mark.parametrize("scale", [1, 2], ids=["unchanged", "edited"])
def test_mesh_run_is_scored_against_the_building_that_it_flew(extract_run, scale):
    mission = extract_run("mesh")
    trimesh.load("building.ply").apply_scale(scale).export("building.ply")
    check_scores(mission)


def test_run_with_other_flights_keeps_its_report(extract_run):
    path = extract_run("rubble").directory / "report.json"
    expected = path.read_bytes()
    with pytest.raises(api.ScenarioError, match="plans other flights"):
        api.evaluate_mission(path.parent)
    assert path.read_bytes() == expected


@pytest.mark.xfail(
    strict=True,
    raises=api.ScenarioError,
    reason="the first release stored no flights, and planned others through narrow spaces",
)
def test_run_with_other_flights_is_scored_again(extract_run):
    check_scores(extract_run("rubble"))


def test_run_without_its_report_is_not_scored_against_other_flights(extract_run):
    mission = extract_run("rubble")
    expected_count = mission.report.reference_point_count
    (mission.directory / "report.json").unlink()
    with suppress(api.ScenarioError):
        report = api.evaluate_mission(mission.directory).report
        assert report.reference_point_count == expected_count


@pytest.mark.parametrize("name", ["mesh", "rubble"])
def test_reference_points_replace_a_missing_report(extract_run, name):
    """The archives omit `reference.ply`, which each release writes with the report."""
    mission = extract_run(name)
    count = mission.report.reference_point_count
    (mission.directory / "report.json").unlink()
    trimesh.PointCloud([(0, 0, 0)] * count).export(mission.directory / "reference.ply")
    if name == "mesh":
        assert api.evaluate_mission(mission.directory).report.reference_point_count == count
    else:
        with pytest.raises(api.ScenarioError, match="plans other flights"):
            api.evaluate_mission(mission.directory)


def test_run_is_not_scored_against_other_colours(extract_run):
    mission, mesh = extract_run("mesh"), trimesh.load("building.ply", process=False)
    colors = [(255, index % 2 * 60, 0) for index in range(len(mesh.vertices))]
    trimesh.Trimesh(mesh.vertices, mesh.faces, vertex_colors=colors, process=False).export(
        "building.ply"
    )
    with pytest.raises(api.ScenarioError, match="no longer gives the colours"):
        api.evaluate_mission(mission.directory)


def test_run_is_not_scored_against_the_texture_of_other_triangles(extract_run):
    mission = extract_run("mesh")
    mesh = trimesh.load(mission.directory / "truth.ply", process=False)
    colors = mesh.visual.face_colors[:, :3].repeat(3, axis=0)
    colors[::3] ^= 8
    vertices = mesh.triangles[::-1].reshape(-1, 3)
    faces = [(index, index + 1, index + 2) for index in range(0, len(vertices), 3)]
    trimesh.Trimesh(vertices, faces, vertex_colors=colors, process=False).export("building.ply")
    with pytest.raises(api.ScenarioError, match="no longer has the faces"):
        api.evaluate_mission(mission.directory)


def test_run_is_not_scored_without_the_colours_of_a_missing_file(extract_run):
    mission = extract_run("mesh")
    truth = trimesh.load(mission.directory / "truth.ply", process=False)
    Path("building.obj").write_text(
        "mtllib missing.mtl\n" + truth.export(file_type="obj", include_color=False)
    )
    truth.visual.face_colors = 200, 60, 40
    truth.export(mission.directory / "truth.ply")
    path = mission.directory / "scenario.json"
    path.write_text(path.read_text().replace("building.ply", "building.obj"))
    with pytest.raises(api.ScenarioError, match=r"no longer gives the colours.*missing\.mtl"):
        api.evaluate_mission(mission.directory)
