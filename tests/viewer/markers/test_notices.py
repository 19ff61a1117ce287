"""Every answer that depends on the operators' writes says when the tablet may lack some."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from testbed.browser import wait_until
from testbed.nodes.swarm import Swarm
from testbed.viewer.clients import create_client
from testbed.viewer.freshness import read_status, send_request
from testbed.viewer.markers import MarkerSwarm, serve_tablet
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.registers.messages import RegisterRequest
from tilemesh.replication.registers.writes import Registers
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.api.annotations import PARTIAL_HEADER
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.floor_warnings import find_gap_start, list_floor_warnings
from tilemesh.viewer.georeference import Georeference
from tilemesh.viewer.marker_collection import collect_markers
from tilemesh.viewer.sortie_coverage import SortieCoverage, SortieSchedule
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.viewer.tablet_stores import list_longer_histories
from tilemesh.viewer.tak.bridge import TabletReader

SITE = Georeference(-43.53209, 172.63622, 17.5, 117.0)
PATHS = "markers", "flight-order", "site", "coordinates?x=1&y=1", "route?floor=0&x=4&y=4"


@pytest.fixture
def swarm(tmp_path):
    with closing(MarkerSwarm(tmp_path / "run")) as swarm:
        swarm.store.write_georeference(1, SITE)
        swarm.exchange_for(20)
        yield swarm


def cut_off_tablet(swarm):
    swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID


def test_answers_of_a_tablet_without_its_holders_have_the_header(swarm):
    def list_flags():
        return {send_request(swarm, path).headers.get(PARTIAL_HEADER) for path in PATHS}

    assert list_flags() == {"false"}
    assert not send_request(swarm, PATHS[-1]).json()["may_lack_markers"]
    cut_off_tablet(swarm)
    swarm.exchange_for(30)
    assert list_flags() == {"true"}
    assert send_request(swarm, PATHS[-1]).json()["may_lack_markers"]


def test_wiped_tablet_gives_no_coordinates_and_the_bridge_keeps_the_saved_ones(swarm):
    swarm.add_marker("trapped", "key")
    with serve_tablet(swarm) as client:
        reader = TabletReader(str(client.base_url))
        expected = reader._read_site()
    cut_off_tablet(swarm)
    swarm.replace_tablet_disk()
    swarm.exchange_for(30)
    assert [send_request(swarm, path).status_code for path in PATHS[2:4]] == [503, 503]
    with serve_tablet(swarm) as client:
        reader._fetch = TabletReader(str(client.base_url))._fetch
        assert reader._read_site() == expected
        assert expected.georeference == SITE


def test_viewed_disk_that_was_still_fetching_issues_no_number(swarm):
    cut_off_tablet(swarm)
    swarm.replace_tablet_disk()
    swarm.exchange_for(3)
    client = create_client(swarm.mission.directory.path)
    marker = client.post("/api/markers", json={"floor": 0, "position": [4, 4, 0]}).json()
    assert marker["number"] is None


def test_deletion_of_a_marker_that_another_tablet_has_just_saved_waits_for_it(swarm, tmp_path):
    (other := AnnotationStore(tmp_path)).add_marker(swarm.now, 0, (4, 4, 0), "hazard", "gas")
    (marker,) = other.read_markers()
    configurations = swarm.operator_state.client.configurations
    with serve_tablet(swarm) as client, ThreadPoolExecutor(1) as pool:
        wait_until(lambda: swarm.run_for(0.5) or not read_status(swarm)["may_lack_markers"])
        for node_id in configurations[0].members:
            incarnation = swarm.get_node(node_id)._service._holder._incarnation
            writes = tuple(other.read_writes().values())
            request = RegisterRequest(0, configurations, incarnation, writes=writes)
            swarm.inject(TABLET_ID, node_id, request)
        for marker_id, expected_code in (marker.id, 204), (marker.id + 1, 404):
            answer = pool.submit(client.delete, f"/api/markers/{marker_id}?timeout_s=60")
            wait_until(lambda answer=answer: swarm.run_for(0.25) or answer.done())
            assert answer.result().status_code == expected_code
    assert swarm.store.read_entry(marker.id).marker is None


def test_viewed_tablet_says_that_another_has_further_markers_until_they_are_collected(tmp_path):
    settings = "sensor.rate_hz=0.1", "swarm.drones=4", "swarm.replicas=3", "tablets=[{}]"
    with closing(Swarm(tmp_path / "host", *settings)) as swarm:
        swarm.run_for(3)
    assert not create_client(tmp_path / "host").get("/api/status").json()["may_lack_markers"]
    store = AnnotationStore(tmp_path / "host/nodes/tablet-1", swarm.plan.mission_id)
    marker = store.add_marker(3, 0, (4, 4, 0), "victim", "after the landing")
    assert create_client(tmp_path / "host").get("/api/status").json()["may_lack_markers"]
    collect_markers([tmp_path / "host"], shutil.copytree(tmp_path / "host", tmp_path / "run"))
    status = create_client(tmp_path / "run").get("/api/status").json()
    assert ([m["id"] for m in status["markers"]], status["may_lack_markers"]) == (
        [marker.id],
        False,
    )


def test_tablet_that_stopped_early_is_not_the_default_and_names_its_last_record(tmp_path):
    settings = "sensor.rate_hz=0.1", "swarm.drones=4", "swarm.replicas=3", "tablets=[{}]"
    with closing(Swarm(tmp_path, *settings)) as swarm:
        swarm.run_for(5)
        swarm.simulator.kill_node(TABLET_ID)
        swarm.run_for(15)
    assert find_tablet_directory(tmp_path).name == "tablet-1"
    stopped = TabletMap(find_tablet_directory(tmp_path, 0))
    assert find_gap_start(stopped.archive.read_snapshot()) == pytest.approx(5, abs=1)


def test_repetition_of_a_marker_that_turns_out_to_be_deleted_gets_410(swarm, tmp_path):
    other = AnnotationStore(tmp_path)
    other.delete_marker(other.add_marker(1, 0, (4.0, 4.0, 0.0), "note", "", "key").id)
    request = {"json": {"floor": 0, "position": [4, 4, 0]}, "headers": {"Idempotency-Key": "key"}}
    with serve_tablet(swarm) as client, ThreadPoolExecutor(1) as pool:
        answer = pool.submit(client.post, "/api/markers?timeout_s=60", **request)
        wait_until(swarm.store.read_markers)
        swarm.store.merge_writes(other.read_writes().values())
        wait_until(lambda: swarm.run_for(0.5) or answer.done())
        assert answer.result().status_code == 410


def test_view_of_a_running_tablet_leaves_a_write_pending(swarm):
    client = create_client(swarm.mission.directory.path)
    swarm.run_for(2)
    request = {"json": {"floor": 0, "position": [4, 4, 0]}, "headers": {"Idempotency-Key": "key"}}
    assert client.post("/api/markers?timeout_s=0", **request).status_code == 202
    swarm.wait_for_copies()
    assert client.post("/api/markers?timeout_s=0", **request).status_code == 201


def test_view_between_sorties_leaves_a_write_pending_and_dates_its_ages(tmp_path):
    settings = "swarm.navigation=explore", "swarm.radio_time_s=300"
    with closing(MarkerSwarm(tmp_path / "run", *settings)) as swarm:
        swarm.run_for(3)
    (tmp_path / "run/configs").mkdir()
    client = create_client(tmp_path / "run")
    answer = client.post("/api/markers?timeout_s=0", json={"floor": 0, "position": [4, 4, 0]})
    assert answer.status_code == 202
    tablet_map = client.app.state.tablet_map
    snapshot = tablet_map.archive.read_snapshot()
    warnings = list_floor_warnings(tablet_map, snapshot, tablet_map.floors[0])
    assert any("Add the time since then to every age" in warning for warning in warnings)


def test_sortie_of_an_earlier_releases_plan_names_all_earlier_ones():
    coverage = SortieCoverage()
    coverage.exchange_certificates(SortieSchedule(2), Registers(), set(), 0.0)
    assert coverage.list_missing_numbers() == [0, 1]


def test_wiped_tablet_is_not_the_default_and_names_the_one_with_more_history(tmp_path):
    settings = "sensor.rate_hz=0.1", "swarm.drones=4", "swarm.replicas=3", "tablets=[{}]"
    with closing(Swarm(tmp_path, *settings)) as swarm:
        swarm.run_for(40)
        swarm.restart_node(TABLET_ID, wipes_disk=True)
        swarm.run_for(3)
    assert find_tablet_directory(tmp_path).name == "tablet-1"
    assert list_longer_histories(find_tablet_directory(tmp_path, 0)) == [1]
    shutil.rmtree(tmp_path / "nodes/tablet")
    with pytest.raises(ValueError, match="tablet has no disk"):
        find_tablet_directory(tmp_path, 0)
