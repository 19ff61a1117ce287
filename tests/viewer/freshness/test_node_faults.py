"""What the API answers while real nodes are cut off, restarted or wiped."""

import shutil
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from testbed.localization.flights import FULL_SENSOR
from testbed.viewer.clients import create_client
from testbed.viewer.freshness import (
    list_trusted_tiles,
    mark_tiles,
    read_status,
    restart_out_of_range,
    send_request,
)
from tilemesh.nodes.feed_messages import FeedViews
from tilemesh.protocol.messages import OutcomeQuery, ReadRequest, Submit
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.trust import Freshness


@pytest.mark.parametrize("fault", ["crash", "wipe", "rollback"])
def test_no_answer_has_a_lower_version_after_a_restart(start_swarm, tmp_path, fault):
    swarm = start_swarm("merge.send_redundant=true", "duration_s=90")
    path, old_path = swarm.mission.get_database_path(TABLET_ID), tmp_path / "old.sqlite"
    swarm.run_for(15)
    with closing(sqlite3.connect(path)) as source, closing(sqlite3.connect(old_path)) as copy:
        source.backup(copy)
    swarm.run_for(30)
    versions = read_status(swarm)["tile_versions"]
    swarm.simulator.kill_node(TABLET_ID)
    for file_path in path.parent.glob(f"{path.name}*") if fault != "crash" else ():
        file_path.unlink()
    if fault == "rollback":
        shutil.copy(old_path, path)
    swarm.simulator.start_node(TABLET_ID)
    for query in ("status", "tiles/0", "floors/0/plan", "progress", "exports/map.ply"):
        assert send_request(swarm, query).status_code == 503
    for query in ("markers", "status?at_s=10", "status?accepts_rollback=true"):
        assert send_request(swarm, query).status_code == 200
    swarm.wait_until(lambda: send_request(swarm, "status").status_code == 200)
    assert swarm.now < 60
    assert np.greater_equal(read_status(swarm)["tile_versions"], versions).all()


def test_tablet_that_restarts_out_of_range_trusts_no_tile_and_serves_on_request(start_swarm):
    swarm = start_swarm("duration_s=90")
    swarm.run_for(30)
    versions = read_status(swarm)["tile_versions"]
    assert list_trusted_tiles(swarm)
    restart_out_of_range(swarm, wipes_disk=False)
    swarm.run_for(2)
    assert not list_trusted_tiles(swarm)
    swarm.run_for(19)
    assert send_request(swarm, "status").status_code == 503
    assert read_status(swarm)["tile_versions"] == versions


def test_no_version_falls_after_a_wipe_out_of_range(start_swarm):
    swarm = start_swarm("duration_s=90")
    swarm.run_for(20)
    versions = read_status(swarm)["tile_versions"]
    restart_out_of_range(swarm, wipes_disk=True)
    swarm.run_for(21)
    assert send_request(swarm, "status").json().get("tile_versions", versions) == versions


def test_progress_and_a_failed_route_name_their_versions(run_directory):
    client = create_client(run_directory)
    versions = client.get("/api/status").json()["tile_versions"]
    route = client.get("/api/route?floor=0&x=19.9&y=15.9&width_m=3").json()
    assert route["reason"]
    for answers in (client.get("/api/progress").json(), [route]):
        pairs = {pair for a in answers for pair in zip(a["tiles"], a["versions"], strict=True)}
        assert pairs == set(enumerate(versions))


def test_tile_whose_view_is_lost_in_transit_is_never_trusted(start_swarm):
    swarm = start_swarm()
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, FeedViews)
    swarm.run_for(20)
    tiles = swarm.read_tiles().keys()
    assert len(tiles) > 10
    swarm.run_for(12)
    for _ in range(10):
        swarm.run_for(3)
        assert not list_trusted_tiles(swarm) & tiles


def test_wiped_tablet_lists_the_tiles_that_it_lacks_as_outstanding(start_swarm):
    swarm = start_swarm("duration_s=15")
    swarm.drain()
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.accept_delivery = lambda envelope: not isinstance(envelope.message, FeedViews)
    swarm.run_for(20)
    assert read_status(swarm)["outdated_tiles"] == sorted(swarm.read_tiles())


def test_backlog_does_not_look_fresh_before_or_after_its_arrival(start_swarm):
    fault = '{at_s = 3, kind = "out_of_range", target = "scouts", count = 4, duration_s = 57}'
    swarm = start_swarm(f"faults=[{fault}]")
    swarm.run_for(59)
    swarm.accept_delivery = lambda envelope: (
        not isinstance(envelope.message, ReadRequest | Submit | OutcomeQuery)
    )
    swarm.run_for(25)
    before = read_status(swarm)
    swarm.accept_delivery = lambda envelope: True
    swarm.drain()
    after = read_status(swarm)
    changed_tiles = np.flatnonzero(np.less(before["tile_versions"], after["tile_versions"]))
    assert len(changed_tiles) > 10
    assert before["cut_off_floors"] == []
    assert all((observed_s or 0) <= 3 for observed_s in before["tile_observed_s"])
    assert set(after["tile_states"]) == {Freshness.RECEIVED}
    assert all(0 < observed_s <= 40 for observed_s in after["tile_observed_s"])


def test_radii_and_ages_outlast_the_scouts_and_the_tablets_disk(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, "sensor.pose_drift_m=0.05")
    swarm.run_for(60)
    before = read_status(swarm)
    for scout in swarm.scout_ids:
        swarm.restart_node(scout)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(15)
    after = read_status(swarm)
    assert min(before["tile_uncertainties_m"]) > 0.15
    assert after["tile_uncertainties_m"] == before["tile_uncertainties_m"]
    assert all(0 < observed_s <= 40 for observed_s in after["tile_observed_s"])


def test_scout_without_frames_observes_nothing(start_swarm):
    swarm = start_swarm("duration_s=90")
    swarm.run_for(15)
    for scout in map(swarm.get_node, swarm.scout_ids):
        scout.handle_sensor_frame = lambda now, frame: None
    swarm.run_for(12)
    mark_tiles(swarm, 0, range(swarm.plan.grid.tile_count))
    swarm.run_for(20)
    status = read_status(swarm)
    assert all(drone["is_impaired"] != drone["is_replica"] for drone in status["drones"])
    assert 0 < max(filter(None, status["tile_observed_s"])) <= 21
    assert status["priority_visit_s"] is None


def test_replicas_with_full_disks_cannot_save(start_swarm):
    swarm = start_swarm(*FULL_SENSOR, f"swarm.flash_bytes={2**18}", "building.width_m=48")
    swarm.run_for(50)
    for _ in range(10):
        swarm.run_for(5)
        status = read_status(swarm)
        assert all(drone["is_recent"] for drone in status["drones"])
        assert not status["can_save"]
        assert {r["shard"] for r in status["stalled_regions"]} == set(swarm.placement.tile_shards)


def test_changes_outlast_the_tablets_disk(start_swarm):
    fault = 'faults=[{at_s = 30, kind = "collapse", floors = [1]}]'
    swarm = start_swarm(*FULL_SENSOR, "building.width_m=20", "duration_s=120", fault)
    swarm.run_for(80)
    first_change, *_ = send_request(swarm, "changes").json()
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    swarm.run_for(25)
    assert first_change["floor"] in [c["floor"] for c in send_request(swarm, "changes").json()]
