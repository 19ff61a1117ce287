"""`collect` keeps the markers of every host that ran the tablet."""

import shutil

from typer.testing import CliRunner

from testbed.evaluation.missions import TINY_MISSION
from tilemesh import api
from tilemesh.cli.main import app
from tilemesh.viewer.annotations import AnnotationStore


def test_markers_of_two_tablets_are_merged(tmp_path):
    api.run_mission(api.load_scenario("demo", [*TINY_MISSION, "duration_s=5"]), tmp_path / "old")
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    for name in ("old", "new"):
        store = AnnotationStore(tmp_path / name / "nodes/tablet")
        store.add_marker(1, 0, (1, 1, 0), "victim", name)
    paths = [str(tmp_path / name) for name in ("old", "new", "run")]
    CliRunner().invoke(app, ["collect", *paths[:2], "--output", paths[2]], catch_exceptions=False)
    markers = AnnotationStore(tmp_path / "run/nodes/tablet").read_markers()
    assert sorted(marker.text for marker in markers) == ["new", "old"]
    assert len({marker.id for marker in markers}) == 2
