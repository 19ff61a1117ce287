"""Markers outlast their sortie's holders, and a tablet says which sorties' markers it may lack."""

from contextlib import closing

import pytest

from testbed.findings import THERMAL_OVERRIDES
from testbed.missions.incidents import (
    SORTIE_OVERRIDES,
    list_sorties,
    patch_landings,
    simulate_incident,
)
from testbed.nodes.swarm import Swarm
from testbed.viewer.clients import create_client
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.replication.registers.writes import Namespace
from tilemesh.runtime.history_files import import_replica_disks, open_history
from tilemesh.runtime.options import RunOptions
from tilemesh.viewer.api.annotations import PARTIAL_HEADER
from tilemesh.viewer.marker_exchange import exchange_writes, open_annotations

START_S = 1000
"""Of sortie 1. Each sortie closes 60 s after its launch, and its radios stop 20 s later."""


def create_fault(kind, tablet, at_s, duration_s=None):
    fault = {"kind": kind, "target": "tablet", "tablet": tablet, "at_s": at_s}
    return fault | ({"duration_s": duration_s} if duration_s else {})


def fly_incident(path, faults, second_start_s=0):
    """Tablet 0 adds a marker at 40 s and at 72 s. Return each tablet's lists, by name and time."""
    boots, marker_lists = {}, {"tablet": {}, "tablet-1": {}}

    def attach_store(node, directory, get_time):
        boots[directory.name] = open_annotations(directory, node.operator_state), node
        return lambda _: boots.pop(directory.name)

    def exchange_markers(t, telemetry):
        for name, (store, node) in boots.items():
            if name == "tablet" and round(t) in (40, 72):
                store.add_marker(t, 0, (4.0, 4.0, 0.0), "victim", f"{t:.0f} s", f"{t:.0f}")
            exchange_writes(store, node.operator_state)
            marker_lists[name][round(t)] = store.read_marker_list()

    simulate_incident(
        path,
        *SORTIE_OVERRIDES,
        "sensor.rate_hz=0.1",
        options=RunOptions(monitor=exchange_markers, tablet_hook=attach_store),
        duration_s=START_S + 58,
        drain_s=0,
        tablets=[{"entrance": 1, "start_s": second_start_s}],
        sorties=list_sorties([START_S], [1]),
        faults=faults,
    )
    return marker_lists["tablet"], marker_lists["tablet-1"]


def summarize(marker_list):
    return {m.text: m.is_saved for m in marker_list.markers}, marker_list.missing_sorties


@pytest.mark.parametrize(
    ("fault", "second_start_s"),
    [
        pytest.param(create_fault("out_of_range", 1, 30, 100), 0, id="cut off"),
        pytest.param(create_fault("crash", 1, 30, 500), 0, id="off"),
        pytest.param(create_fault("wipe", 1, 500, 1), 0, id="wiped"),
        pytest.param(None, 500, id="late"),
    ],
)
def test_tablet_warns_of_a_missed_sortie_until_another_has_passed_it_on(
    tmp_path, fault, second_start_s
):
    outage = create_fault("out_of_range", 0, START_S, 35)
    with patch_landings(None):
        first, second = fly_incident(tmp_path, [*filter(None, [fault]), outage], second_start_s)
    assert summarize(first[79]) == ({"40 s": True, "72 s": False}, [])
    assert first[START_S + 1].missing_sorties == []
    assert summarize(second[START_S + 34]) == ({}, [0])
    assert summarize(second[START_S + 57]) == ({"40 s": True, "72 s": True}, [])


def test_tablet_that_was_in_contact_at_the_closing_time_needs_no_other(tmp_path):
    with patch_landings(None):
        _, second = fly_incident(tmp_path, [create_fault("destroy", 0, 73)])
    assert second[START_S + 1].markers[0].text == "40 s"
    assert not any(marker_list.missing_sorties for marker_list in second.values())


def test_landed_holders_return_the_markers_of_a_lost_tablet(tmp_path):
    faults = [create_fault("out_of_range", 1, 30, 100), create_fault("destroy", 0, 50)]
    with patch_landings(1):
        _, second = fly_incident(tmp_path, faults)
    assert summarize(second[79])[0] == {}
    assert summarize(second[START_S + 57]) == ({"40 s": True}, [0])

    client = create_client(tmp_path)
    status = client.get("/api/status").json()
    assert (status["may_lack_markers"], status["missing_marker_sorties"]) == (True, [0])
    for path in ("markers", "priority-region", "findings?kind=person"):
        assert client.get(f"/api/{path}").headers[PARTIAL_HEADER] == "true"
    assert client.delete("/api/missing-marker-sorties/0").status_code == 204
    assert not client.get("/api/status").json()["may_lack_markers"]


def test_landed_holders_return_their_people(tmp_path):
    with closing(Swarm(tmp_path, *THERMAL_OVERRIDES)) as swarm:
        swarm.run_for(35)
        expected = swarm.get_node(TABLET_ID).operator_state.client.registers.list_keys(
            Namespace.PERSON_NUMBER
        )
        swarm.run_for(10)
    directory = swarm.mission.directory
    history = open_history(directory.get_database_path("tablet"), swarm.plan)
    writes = import_replica_disks(history, directory, swarm.plan.replica_ids)
    assert {write.key for write in writes} >= set(expected) > set()
