"""Markers and the priority region converge among tablets that only the radio connects."""

from contextlib import ExitStack

import httpx

from testbed.browser import TIMEOUT_S, is_serving, wait_until
from testbed.nodes.swarm import Swarm
from tilemesh.viewer.annotations import PriorityRegion
from tilemesh.viewer.endpoint import create_endpoint
from tilemesh.viewer.marker_exchange import exchange_writes, open_annotations
from tilemesh.viewer.server import create_viewer_hook

OVERRIDES = (
    *("duration_s=900", "sensor.rate_hz=0.1", "swarm.drones=6", "swarm.replicas=5"),
    "building.entrances=2",
)


def test_five_tablets_converge_within_a_minute_of_contact(tmp_path):
    outage = 'at_s=30, kind="out_of_range", target="tablet", tablet=3, duration_s=40'
    loss = 'at_s=60, kind="destroy", target="tablet", tablet=0'
    tablets = "tablets=[{entrance=1}, {}, {entrance=1}, {}]"
    swarm = Swarm(tmp_path, *OVERRIDES, tablets, f"faults=[{{{outage}}}, {{{loss}}}]")
    states = {n: swarm.get_node(n).operator_state for n in swarm.plan.tablet_ids}
    stores = {
        n: open_annotations(swarm.mission.get_database_path(n).parent, state)
        for n, state in states.items()
    }

    def exchange_until(end_s):
        while swarm.now < end_s:
            swarm.run_for(1)
            for node_id in stores.keys() & swarm.simulator.hosts.keys():
                exchange_writes(stores[node_id], states[node_id])

    exchange_until(40)
    for number, store in enumerate(stores.values()):
        store.add_marker(swarm.now, 0, (4.0, 4.0, 0.0), "victim", f"of tablet {number}", None)
    first, second, _, isolated, _ = stores.values()
    second.write_priority_region(PriorityRegion(0, (0, 0), (4, 4), [0], swarm.now))
    exchange_until(55)
    assert (len(first.read_markers()), len(isolated.read_markers())) == (4, 1)
    isolated.write_priority_region(region := PriorityRegion(0, (4, 0), (8, 4), [1], swarm.now))
    exchange_until(70 + 60)
    markers = second.read_markers()
    assert sorted(marker.text for marker in markers) == [f"of tablet {n}" for n in range(5)]
    assert len({marker.number for marker in markers} - {None}) == 5
    for store in list(stores.values())[1:]:
        assert store.read_markers() == markers
        assert store.read_priority_region().tiles == region.tiles


def test_each_tablet_serves_its_own_page_from_its_entrance(tmp_path):
    swarm = Swarm(tmp_path, *OVERRIDES, "tablets=[{entrance=1}]")
    endpoints = {"tablet": create_endpoint(), "tablet-1": create_endpoint(tablet=1)}
    start_viewer = create_viewer_hook(endpoints)
    swarm.run_for(1)
    with ExitStack() as stack:
        for node_id in swarm.plan.tablet_ids:
            directory = swarm.mission.get_database_path(node_id).parent
            stack.callback(start_viewer(swarm.get_node(node_id), directory, lambda: 1.0), False)
        for endpoint, entrance in zip(endpoints.values(), swarm.world.entrances, strict=True):
            wait_until(lambda url=endpoint.url: is_serving(url))
            response = httpx.get(f"{endpoint.url}api/layout", timeout=TIMEOUT_S, trust_env=False)
            assert response.json()["entrance"] == list(entrance)
