"""A sortie that launches while an earlier one is on writes to that one's logs."""

import pytest

from testbed.missions.incidents import SORTIE_OVERRIDES, load_incident, simulate_incident
from testbed.viewer.clients import create_client
from tilemesh.api import evaluate_mission, run_mission
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.protocol.versions import get_epoch
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.launches import list_launches

OVERRIDES = *SORTIE_OVERRIDES, "building.width_m=20", "building.depth_m=16"
KEYS = {
    "duration_s": 260,
    "tablets": [{"entrance": 1}],
    "sorties": [
        {"at_s": 15, "drones": 4, "entrance": 1},
        {"at_s": 108, "drones": 8, "replicas": 5, "entrance": 1},
    ],
}
"""Sortie 1 only joins. Sortie 2 joins too, and has its own logs from 196 s on."""
RADIO_TIME = "swarm.radio_time_s=160"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("overlap") / "run"
    faults = [{"at_s": 40, "kind": "crash", "target": "hottest_leader", "duration_s": 5}]
    return simulate_incident(path, *OVERRIDES, RADIO_TIME, **KEYS, faults=faults)


def list_acknowledgements(directory, plan):
    names = plan.list_names(plan.scout_ids)
    return [r for name in names for r in directory.read_history(name) if r["event"] == "ack"]


@pytest.mark.parametrize(
    ("radio_time_s", "at_s", "expected"),
    [
        (600, 60, (60, False, 0)),
        (600, 300, (626, True, 5)),
        (600, 615, (626, True, 5)),
        (600, 616, (616, True, 5)),
        (None, 900, (900, False, 0)),
    ],
)
def test_a_sortie_has_its_own_logs_if_enough_of_its_flight_is_left(radio_time_s, at_s, expected):
    swarm = {"navigation": "explore", "drones": 24, "hotspot_drones": 0, "flight_time_s": 420}
    swarm["radio_time_s"] = radio_time_s
    sorties = [{"at_s": at_s, "drones": 24}]
    first, later = list_launches(load_incident(swarm=swarm, sorties=sorties, duration_s=2000))
    sortie = later.sortie
    assert (sortie.start_s, sortie.has_logs, later.swarm.requested_replica_count) == expected
    assert sortie.launch_s == at_s
    assert first.idle_s <= sortie.start_s if sortie.has_logs else first.idle_s == later.idle_s


def test_overlapping_sorties_form_one_history(directory):
    report = evaluate_mission(directory.path).report
    assert (report.violations, report.acknowledged_lost) == ((), 0)
    assert [sortie.at_s for sortie in report.sorties] == [0, 15, 108]
    assert len(list((directory.path / "trajectories").iterdir())) == 7 + 4 + 8
    assert replay_run(directory.path).mismatches == []


def test_two_sorties_write_to_the_same_log_at_once(directory):
    first, second, third = directory.read_plan().list_sorties()
    writes = [
        {(r["tile"], r["t"] // 20) for r in records if r["event"] == "submit"}
        for plan in (first, second)
        for records in [
            [r for n in plan.list_names(plan.scout_ids) for r in directory.read_history(n)]
        ]
    ]
    assert writes[0] & writes[1]
    epochs = [
        {get_epoch(record["version"]) for record in list_acknowledgements(directory, plan)}
        for plan in (first, second, third)
    ]
    assert epochs[:2] == [{0}, {0}]
    assert third.sortie.first_epoch in epochs[2]


def test_joined_scouts_save_what_they_saw_while_no_log_was_open(directory):
    _, _, plan = directory.read_plan().list_sorties()
    names, start_s = plan.list_names(plan.scout_ids), plan.sortie.start_s
    acknowledged_ids = {record["delta"] for record in list_acknowledgements(directory, plan)}
    submits = [r for n in names for r in directory.read_history(n) if r["event"] == "submit"]
    retained = [r for r in submits if (r["first_seen_s"] or start_s) < start_s < r["t"]]
    assert {record["delta"] for record in retained} & acknowledged_ids
    for name in names:
        final = directory.read_final_telemetry(name)[0]
        events = [r for r in directory.read_history(name) if r["boot"] == final.boot]
        submit_count = sum(r["event"] == "submit" for r in events)
        has_unanswered_delta = submit_count > sum(final.status["deltas"].values())
        assert final.status["pending_tiles"] == 0
        assert final.status["samples"]["buffered"] == 0 or has_unanswered_delta
    assert not list(directory.path.glob("nodes/*/handover*"))


def test_the_page_learns_of_a_sortie_at_its_launch(directory):
    client, plans = create_client(directory.path), directory.read_plan().list_sorties()
    for at_s, count in (10, 1), (60, 2), (130, 3), (250, 3):
        status = client.get("/api/status", params={"at_s": at_s}).json()
        assert [item["start_s"] for item in status["sorties"]] == [0, 15, 108][:count]
        names = {drone["name"] for drone in status["drones"]} | set(status["unheard_drones"])
        flown = plans[:count] if at_s < 200 else plans[2:]
        expected = {name for plan in flown for name in plan.list_names(plan.scout_ids)}
        assert {name for name in names if name.startswith("scout")} == expected


def test_a_run_may_stop_while_replicas_wait_on_the_ground(tmp_path):
    options = RunOptions(monitor=lambda t, _: t >= 115, worker_count=2)
    keys = KEYS | {"sorties": [KEYS["sorties"][1]]}
    simulate_incident(tmp_path, *SORTIE_OVERRIDES, RADIO_TIME, options=options, **keys)
    assert evaluate_mission(tmp_path).report.violations == ()


def test_real_processes_join_a_swarm_without_a_radio_time(tmp_path):
    swarm = {"navigation": "explore", "drones": 6, "replicas": 5, "hotspot_drones": 0}
    keys = {"duration_s": 55, "sorties": [{"at_s": 20, "drones": 4}], "swarm": swarm}
    scenario = load_incident("building.width_m=20", "building.depth_m=16", **keys)
    assert run_mission(scenario, tmp_path, mode="run", speed=8).report.violations == ()
    directory = RunDirectory(tmp_path)
    assert list_acknowledgements(directory, directory.read_plan().list_sorties()[1])
