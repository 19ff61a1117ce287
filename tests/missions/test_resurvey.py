"""A later sortie with a region flies its tours, and the tablet shows only that region as seen."""

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR
from testbed.missions.incidents import SORTIE_OVERRIDES, load_incident, simulate_incident
from tilemesh.api import evaluate_mission
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import build_world

UPPER_FLOOR = [[0, 0, 3], [12, 12, 6]]


def create_keys(region, at_s=3600):
    sortie = {"at_s": at_s, "drones": 7, "replicas": 3, "region": region}
    return {"duration_s": at_s + 55, "sorties": [sortie]}


def test_only_the_region_is_shown_as_observed_again(tmp_path):
    overrides = *SORTIE_OVERRIDES, *FULL_SENSOR, "sensor.rate_hz=2", "swarm.replicas=3"
    directory = simulate_incident(tmp_path, *overrides, **create_keys(UPPER_FLOOR))
    plan = directory.read_plan().list_sorties()[1]
    assert plan.sortie.briefing.views
    assert any(plan.sortie.briefing.tours)
    database = directory.open_database("tablet")
    times = TileTimes(plan.grid.tile_count, TabletStore(database).read_status(3655))
    database.close()
    is_fresh = times.compute_observation_times()[0] >= 3600
    assert np.flatnonzero(is_fresh).tolist() == np.flatnonzero(plan.mark_region_tiles()).tolist()
    assert evaluate_mission(tmp_path).report.sorties[1].time_to_resurveyed_s is not None


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        (create_keys(UPPER_FLOOR[::-1]), "lowest corner"),
        (create_keys([[50, 50, 0], [60, 60, 3]]), "outside the box"),
        (create_keys(UPPER_FLOOR, at_s=20), "after the earlier sorties have ended"),
    ],
)
def test_unusable_region_is_refused(keys, message):
    with pytest.raises(ScenarioError, match=rf"sorties\[0\]\.region.*{message}"):
        build_world(load_incident(*SORTIE_OVERRIDES, **keys))
