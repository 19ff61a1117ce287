"""What a restarted tablet answers while the replicas that know better are out of reach."""

import shutil
from contextlib import closing

import pytest
import yaml

from testbed.nodes.feeds import filter_feed
from testbed.viewer.freshness import read_status, restart_out_of_range, send_request
from testbed.viewer.markers import MarkerSwarm
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.runtime.disk import copy_database
from tilemesh.viewer.annotation_thread import start_annotation_thread
from tilemesh.viewer.exports import export_map

ROUTE_QUERY = "route?floor=0&x=4&y=4"


def list_holder_ids(swarm):
    return set(swarm.operator_state.client.configurations[-1].members)


def silence_replicas(swarm, node_ids):
    swarm.accept_delivery = lambda e: not (e.destination == TABLET_ID and e.source in node_ids)


def test_holder_with_an_old_set_does_not_end_the_warning(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.add_marker("first")
        swarm.wait_for_copies()
        swarm.simulator.kill_node(old_holder_id := min(list_holder_ids(swarm)))
        swarm.add_marker("second")
        swarm.wait_for_copies()
        swarm.exchange_for(40)  # No request to the old holder is still in transit.
        expected = swarm.store.read_markers()
        silence_replicas(swarm, list_holder_ids(swarm) - {old_holder_id})
        swarm.replace_tablet_disk()
        swarm.simulator.start_node(old_holder_id)
        swarm.exchange_for(60)
        assert swarm.store.read_markers() == expected[:1]
        assert read_status(swarm)["may_lack_markers"]
        assert send_request(swarm, ROUTE_QUERY).status_code == 503
        assert send_request(swarm, f"{ROUTE_QUERY}&accepts_rollback=true").status_code == 200
        silence_replicas(swarm, ())
        swarm.exchange_until(lambda: send_request(swarm, ROUTE_QUERY).status_code == 200)
        assert swarm.store.read_markers() == expected


@pytest.mark.parametrize("marker_count", [0, 1])
def test_warning_ends_although_two_replicas_are_destroyed(tmp_path, marker_count):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.exchange_for(15)
        expected = [swarm.add_marker("trapped") for _ in range(marker_count)]
        swarm.wait_for_copies()
        for node_id in (1, 2):
            swarm.simulator.kill_node(node_id)
        swarm.replace_tablet_disk()
        swarm.exchange_until(lambda: not read_status(swarm)["may_lack_markers"], timeout_s=30)
        assert swarm.store.read_markers() == expected


def test_marker_on_fewer_replicas_than_a_restart_may_miss_counts_as_uncopied(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.accept_delivery = lambda e: not (e.source == TABLET_ID and e.destination > 2)
        marker = swarm.add_marker("trapped")
        swarm.exchange_for(40)
        assert swarm.store.read_marker_list().uncopied_ids == [marker.id]


def test_warning_lasts_until_the_fetched_markers_are_stored(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.add_marker("trapped")
        swarm.wait_for_copies()
        swarm.replace_tablet_disk()
        swarm.run_for(40)  # Nothing writes the markers' file.
        assert read_status(swarm)["may_lack_markers"]


def test_tablet_without_a_page_stores_the_fetched_markers(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.add_marker("trapped")
        swarm.wait_for_copies()
        (marker,) = swarm.store.read_markers()
        swarm.replace_tablet_disk()
        stop_exchange = start_annotation_thread(swarm.get_node(TABLET_ID), swarm.path.parent, float)
        swarm.run_for(20)
        stop_exchange(True)
        assert swarm.store.read_markers() == [marker]


def test_export_says_what_it_may_lack(start_swarm, tmp_path, caplog):
    def export_metadata(at_s):
        export_map(swarm.mission.directory.path, tmp_path / "map.yaml", at_s, floor=0)
        return yaml.safe_load((tmp_path / "map.yaml").read_text())

    swarm = start_swarm()
    swarm.run_for(20)
    swarm.simulator.kill_node(TABLET_ID)
    swarm.run_for(15)
    assert export_metadata(19).keys().isdisjoint({"last_record_s", "may_lack_markers"})
    assert "map.yaml" not in caplog.text
    swarm.simulator.start_node(TABLET_ID)
    assert export_metadata(19).keys() & {"last_record_s", "may_lack_markers"} == {
        "may_lack_markers"
    }
    assert 18 < export_metadata(30)["last_record_s"] <= 21
    assert export_metadata(None)["may_lack_markers"]
    assert "was down" in caplog.text
    assert "may lack markers" in caplog.text


@pytest.mark.parametrize("restarts_again", [False, True])
def test_old_disk_out_of_range_serves_no_version(start_swarm, tmp_path, restarts_again):
    swarm = start_swarm("merge.send_redundant=true", "duration_s=150")
    path, old_path = swarm.mission.get_database_path(TABLET_ID), tmp_path / "old.sqlite"
    swarm.run_for(15)
    copy_database(path, old_path)
    swarm.run_for(15)
    versions = read_status(swarm)["tile_versions"]
    swarm.simulator.kill_node(TABLET_ID)
    for file_path in path.parent.glob(f"{path.name}*"):
        file_path.unlink()
    shutil.copy(old_path, path)
    swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
    swarm.simulator.start_node(TABLET_ID)
    if restarts_again:
        swarm.run_for(5)
        restart_out_of_range(swarm, wipes_disk=False)
    swarm.run_for(45)
    assert read_status(swarm)["tile_versions"] != versions
    for query in ("status", "tiles/0", "surfaces?tile=0", "floors/0/plan", "exports/map.ply"):
        assert send_request(swarm, query).status_code == 503
        assert send_request(swarm, query, has_ended=True).status_code == 503
    swarm.accept_delivery = lambda envelope: True
    swarm.wait_until(lambda: send_request(swarm, "status").status_code == 200)
    assert all(map(int.__ge__, read_status(swarm)["tile_versions"], versions))


def test_tiles_of_the_shards_in_reach_are_served(start_swarm):
    swarm = start_swarm(
        "duration_s=120", "swarm.drones=12", "swarm.replicas=8", "building.floors=4"
    )
    tile_shards = swarm.placement.tile_shards
    swarm.run_for(25)
    swarm.restart_node(TABLET_ID, wipes_disk=True)
    filter_feed(swarm, lambda message: message.shard != 0)
    swarm.run_for(50)
    shard_tiles = {shard: tile for tile, shard in enumerate(tile_shards)}
    assert len(shard_tiles) > 1
    for shard, tile in shard_tiles.items():
        assert send_request(swarm, f"tiles/{tile}").status_code == (200 if shard else 503)
