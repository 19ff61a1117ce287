"""Tiles keep their observation times and error radii from one sortie to the next."""

from contextlib import closing

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR
from testbed.missions.incidents import SORTIE_OVERRIDES, simulate_incident
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.nodes.tablet.tile_times import TileTimes

LAUNCH_S = 1000


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Sortie 1 surveys all again. Tablet 0 misses it, and takes its map from the checkpoint."""
    sortie = {"at_s": LAUNCH_S, "drones": 4, "replicas": 3, "region": [[0, 0, 0], [4, 4, 2]]}
    crash = {"kind": "crash", "target": "tablet", "tablet": 0, "at_s": 5, "duration_s": 300}
    return simulate_incident(
        tmp_path_factory.mktemp("run"),
        *SORTIE_OVERRIDES,
        "swarm.replicas=3",
        *FULL_SENSOR,
        "sensor.pose_drift_m=0.03",
        "sensor.yaw_drift_deg_min=3",
        duration_s=LAUNCH_S + 40,
        tablets=[{"entrance": 1}],
        sorties=[
            {"at_s": 500, "drones": 6, "replicas": 3, "entrance": 1},
            sortie | {"entrance": 1},
        ],
        faults=[crash, crash | {"at_s": 500}],
    )


def read_tablet(directory, name, at_s):
    """Return the status and each tile's digest."""
    with closing(directory.open_database(name)) as database:
        store = TabletStore(database)
        return store.read_status(at_s), {
            v.tile: v.digest for v in store.read_views() if v.t <= at_s
        }


def list_equal_tiles(first_digests, second_digests):
    tiles = [tile for tile, digest in first_digests.items() if second_digests.get(tile) == digest]
    assert tiles
    return tiles


def test_tiles_keep_their_observation_times(directory):
    tile_count = directory.read_plan().grid.tile_count
    earlier, earlier_digests = read_tablet(directory, "tablet-1", LAUNCH_S - 1)
    later, digests = read_tablet(directory, "tablet-1", np.inf)
    tiles = list_equal_tiles(earlier_digests, digests)
    expected, times = (
        TileTimes(tile_count, s).compute_observation_times() for s in (earlier, later)
    )
    assert np.all(times[:, tiles] >= expected[:, tiles])
    changed_tiles = sorted(earlier_digests.keys() - tiles)  # On the way to the region.
    assert np.mean(times[0, changed_tiles] >= expected[0, changed_tiles]) > 0.8


def test_views_of_a_checkpoint_have_the_radii_of_fed_views(directory):
    fed, fed_digests = read_tablet(directory, "tablet-1", LAUNCH_S + 1)
    status, digests = read_tablet(directory, "tablet", LAUNCH_S + 1)
    tiles = list_equal_tiles(fed_digests, digests)
    expected_codes = [fed.tile_uncertainties[tile] for tile in tiles]
    assert any(expected_codes)
    assert [status.tile_uncertainties[tile] for tile in tiles] == expected_codes
