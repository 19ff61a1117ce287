import math
import tomllib
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import trimesh

from testbed.runtime.fakes import create_sender, create_world, run_fake_mission
from tilemesh.protocol.radio import EVERY_NODE
from tilemesh.runtime import radio_models
from tilemesh.runtime.radio_models import ENTRY_POINT_GROUP, Link, RadioSite, load_radio_model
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
    assert far.frames_lost / (far.frames_lost + far.frames_received) == pytest.approx(
        (36 / 50) ** 4, abs=0.04
    )


def create_loss_only_model(scenario, plan):
    """A model as release 0.1.0 documented it, with upward links only."""
    return lambda a, b: (
        0.0 if a[2] < b[2] and plan.compute_radio_distance(a, b) < plan.radio.range_m else None
    )


def create_link_model(scenario, site):
    return lambda sender, receiver: Link(70, 0.0 if sender[2] < receiver[2] else None)


@pytest.mark.parametrize("shared_channel", [False, True])
@pytest.mark.parametrize(
    ("factory", "expected_m"), [(create_loss_only_model, 18), (create_link_model, 70)]
)
def test_model_sets_one_way_links_and_signal_strength(
    tmp_path, monkeypatch, shared_channel, factory, expected_m
):
    monkeypatch.setitem(radio_models._BUILT_IN_MODELS, "upward", factory)
    world = create_world(radio={"model": "upward", "shared_channel": shared_channel})
    nodes = {4: create_sender(EVERY_NODE, interval_s=0.05), 5: create_sender(4, interval_s=0.07)}
    run = run_fake_mission(tmp_path, nodes, world)
    distances_m = [record["distance_m"] for record in run.list_events(5, "frame")]
    assert np.mean(distances_m) == pytest.approx(expected_m, abs=1)
    assert not run.list_events(4, "frame")


def test_shadowing_is_normal_symmetric_and_fixed_by_the_seed_and_the_cubes():
    def compute_terms(seed, pairs):
        site = RadioSite(create_world(radio={"shadowing_m": 5, "slab_penalty_m": 0}, seed=seed))
        return np.array([site.compute_radio_distance(a, b) - math.dist(a, b) for a, b in pairs])

    generator = np.random.default_rng(1)
    pairs = generator.uniform(-50, 50, (5000, 2, 3)) + np.array([[0], [200]])
    moved_pairs = (pairs // 4 + generator.random(pairs.shape)) * 4
    terms = compute_terms(1, pairs)
    assert (terms.mean(), terms.std()) == pytest.approx((0, 5), abs=0.2)
    assert np.mean(abs(terms) > 10) == pytest.approx(0.0455, abs=0.01)
    assert compute_terms(1, moved_pairs[:, ::-1]) == pytest.approx(terms)
    for others in (
        compute_terms(2, pairs),
        compute_terms(1, pairs + np.array([[4, 0, 0], [0, 0, 0]])),
    ):
        assert abs(np.corrcoef(terms, others)[0, 1]) < 0.05


@pytest.mark.parametrize(
    ("receiver", "expected"),
    [
        ((1.0, 0.0, 1.0), (1, 0)),
        ((3.0, 0.0, 1.0), (23, 0)),
        ((5.0, 0.0, 1.0), (45, None)),
        ((0.0, 0.0, 4.0), (18, 0)),
    ],
)
def test_walls_model_charges_each_wall_and_no_slab_twice(receiver, expected):
    world = create_world(radio={"wall_penalty_m": 20})
    boxes = [((2, -9, 0), (2.2, 9, 3)), ((4, -9, 0), (4.2, 9, 3)), ((-9, -9, 2.8), (9, 9, 3))]
    mesh = trimesh.util.concatenate([trimesh.creation.box(bounds=box) for box in boxes])
    world.building = replace(
        world.building, vertices=np.array(mesh.vertices), faces=np.array(mesh.faces)
    )
    model = load_radio_model("walls")(world.scenario, RadioSite(world))
    assert model((0.0, 0.0, 1.0), receiver) == model(receiver, (0.0, 0.0, 1.0)) == expected


def test_unknown_model_is_refused_before_anything_is_written(tmp_path):
    with pytest.raises(ScenarioError, match=r"radio\.model: 'nope'.*available: range"):
        run_fake_mission(tmp_path, {}, create_world(radio={"model": "nope"}))
    assert not (tmp_path / "run").exists()
