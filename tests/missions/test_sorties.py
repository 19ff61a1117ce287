"""Later sorties continue one map, also from a tablet whose archive is short."""

import math
import shutil
from contextlib import nullcontext
from operator import attrgetter
from unittest import mock

import msgspec
import pytest

from testbed.localization.flights import FULL_SENSOR
from testbed.missions.incidents import (
    SORTIE_OVERRIDES,
    list_acknowledgement_times,
    list_sorties,
    load_incident,
    patch_landings,
    read_last_status,
    simulate_incident,
)
from testbed.viewer.clients import create_client
from tilemesh.api import evaluate_mission, run_mission
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.archive.messages import Segment
from tilemesh.replication.checkpoint.lineage import rebuild_tile
from tilemesh.replication.checkpoint.records import Origin, TileCheckpoint
from tilemesh.replication.checkpoint.store import CheckpointFile
from tilemesh.runtime.archive_files import read_archives, read_checkpoint
from tilemesh.runtime.disk import open_node_file
from tilemesh.runtime.history_files import open_history
from tilemesh.runtime.records import OutageRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import read_tablet_views
from tilemesh.world.motion.drone import Drone
from tilemesh.world.world import build_world

START_TIMES_S = 7200, 252_000
KEYS = {
    "duration_s": 259_200,
    "tablets": [{"entrance": 1}],
    "sorties": list_sorties(START_TIMES_S, (1, 0)),
}
FAULTS = [
    {"at_s": 25, "kind": "out_of_range", "target": "tablet", "tablet": 1, "duration_s": 100},
    {"at_s": 3600, "kind": "collapse"},
    {"at_s": 7202, "kind": "wipe", "target": "replicas", "duration_s": 1},
]
"""Sortie 1 starts from the short archive of tablet 1, so tablet 0 must restore the rest."""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("sorties") / "run"
    return simulate_incident(path, *SORTIE_OVERRIDES, "building.collapse=0", **KEYS, faults=FAULTS)


def write_checkpoint(directory, plan, checkpoint):
    for name in plan.list_names((*plan.tablet_ids, *plan.replica_ids)):
        if (path := directory.get_database_path(name)).exists():
            file = CheckpointFile(
                lambda suffix, path=path: open_node_file(path, suffix),
                plan.mission_id,
                plan.sortie.number,
                plan.grid.tile_count,
            )
            file.write_tile(checkpoint)


def test_three_sorties_form_one_history(directory):
    report = evaluate_mission(directory.path).report
    assert (report.violations, report.acknowledged_lost, report.end_s) == ((), 0, 259_200)
    assert [sortie.at_s for sortie in report.sorties] == [0, *START_TIMES_S]
    assert [sortie.change_recall is not None for sortie in report.sorties] == [False, True, False]
    assert len(list((directory.path / "trajectories").iterdir())) == 7 + 8 + 7


def test_the_deltas_that_a_checkpoint_lacks_are_restored_once(directory):
    result, plans = replay_run(directory.path), directory.read_plan().list_sorties()
    assert result.mismatches == []
    first, second, third = (
        {row.delta for row in result.applied if get_epoch(row.version) == plan.sortie.first_epoch}
        for plan in plans
    )
    assert 0 < len(first & second) < len(first)
    assert third
    assert third.isdisjoint(first | second)


def test_a_wiped_replica_fetches_the_checkpoint(directory):
    (name,) = directory.read_run().faults[2].nodes
    shards = directory.read_final_telemetry(name)[-1].status["shards"]
    assert shards
    assert all(shard["applied_index"] == shard["commit_index"] > 0 for shard in shards.values())


def test_a_tablet_starts_a_sortie_with_the_views_of_its_checkpoint(directory):
    plan = directory.read_plan().list_sorties()[2]
    digests = {
        t: c.origin.digest for t, c in read_checkpoint(directory, plan).items() if c.snapshot
    }
    for name in "tablet", "tablet-1":
        views = read_tablet_views(directory, name=name).views
        assert {view.tile: view.digest for view in views if view.t == START_TIMES_S[1]} == digests


def test_the_page_shows_each_sortie_with_its_own_drones(directory):
    client = create_client(directory.path)
    for plan in directory.read_plan().list_sorties():
        status = client.get("/api/status", params={"at_s": plan.sortie.start_s + 50}).json()
        names = {drone["name"] for drone in status["drones"]} | set(status["unheard_drones"])
        assert names == set(plan.list_names(plan.drone_ids))


@pytest.mark.parametrize("damage", ["invented", "blank"])
def test_the_audit_finds_a_checkpoint_that_breaks_the_history(directory, tmp_path, damage):
    directory = RunDirectory(shutil.copytree(directory.path, tmp_path / "run"))
    plan = directory.read_plan().list_sorties()[2]
    first, second, *_ = (c for c in read_checkpoint(directory, plan).values() if c.snapshot)
    if damage == "invented":
        write_checkpoint(directory, plan, msgspec.structs.replace(first, snapshot=second.snapshot))
        expected = "from a state that no earlier log produces"
    else:
        write_checkpoint(directory, plan, TileCheckpoint(Origin(first.origin.tile)))
        expected = "was acknowledged, but the last sortie lacks it"
    assert any(expected in text for text in audit_run(directory.path).violations)


def test_a_tablet_that_misses_a_sortie_restores_its_deltas_in_the_next(tmp_path):
    outage = {
        "at_s": 7200,
        "kind": "out_of_range",
        "target": "tablet",
        "tablet": 0,
        "duration_s": 100,
    }
    keys = KEYS | {"sorties": list_sorties(START_TIMES_S, (1, 1)), "faults": [FAULTS[0], outage]}
    simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    assert audit_run(tmp_path).violations == []
    rows = replay_run(tmp_path).applied
    assert any(get_epoch(row.base_version) == 0 and get_epoch(row.version) == 64 for row in rows)


def test_a_wiped_tablet_copies_the_earlier_sorties_and_outlives_the_others(tmp_path):
    faults = [
        {"at_s": 10_000, "kind": "wipe", "target": "tablet", "tablet": 1},
        {"at_s": 255_000, "kind": "destroy", "target": "tablet", "tablet": 0},
    ]
    with patch_landings(None):
        simulate_incident(tmp_path, *SORTIE_OVERRIDES, **KEYS, faults=faults)
    audit = audit_run(tmp_path)
    assert (audit.violations, audit.acknowledged_lost, audit.archive_count) == ([], 0, 3)


def test_replicas_fetch_the_states_that_were_not_loaded(tmp_path):
    """No tablet is at their entrance, and none of its states fits on their flash."""
    keys = {"duration_s": 7300, "sorties": KEYS["sorties"][:1]}
    with mock.patch("tilemesh.runtime.sortie_preparation._MAX_FLASH_FRACTION", 0):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    assert audit_run(tmp_path).violations == []
    rows = [row for row in replay_run(tmp_path).applied if get_epoch(row.version)]
    assert all(get_epoch(row.base_version) for row in rows)
    assert sum(t > START_TIMES_S[0] for t in list_acknowledgement_times(directory)) > 10


def test_outage_of_a_scout_does_not_make_it_the_author_of_later_deltas(directory, tmp_path):
    """Each sortie uses the same node ids."""
    directory = RunDirectory(shutil.copytree(directory.path, tmp_path / "run"))
    plan = directory.read_plan()
    outages = [OutageRecord(name, "pause", 0, 6) for name in plan.list_names(plan.scout_ids)]
    record = msgspec.structs.replace(directory.read_run(), outages=outages)
    directory.write_run(record)
    assert audit_run(directory.path).violations == []


def test_run_that_stops_before_a_later_sortie_is_scored(tmp_path):
    keys = {"duration_s": 7400, "sorties": list_sorties([7200], [0])}
    sensor = "sensor.width=48", "sensor.height=36", "swarm.radio_time_s=200"
    scenario = load_incident(*SORTIE_OVERRIDES, *sensor, **keys)
    result = run_mission(scenario, tmp_path / "run", stop_when_usable=True, workers=1)
    assert result.report.time_to_usable_s is not None
    assert [sortie.at_s for sortie in result.report.sorties] == [0]


def test_uncommitted_entries_are_in_no_checkpoint(directory, tmp_path):
    """A later leader may have replaced them, and other tablets would then be on another branch."""
    directory = RunDirectory(shutil.copytree(directory.path, tmp_path / "run"))
    plan = directory.read_plan().list_logged_sorties()[1]

    def build_origins():
        history = open_history(directory.get_database_path("tablet"), plan)
        return [rebuild_tile(history, tile).entry.origin for tile in range(plan.grid.tile_count)]

    expected, archive = build_origins(), read_archives(directory, plan)["tablet"]
    shard, tree = max(archive.trees.items(), key=lambda item: item[1].end.index)
    *_, entry = (e for e in tree.list_entries(tree.end) if e.command)
    delta_id = msgspec.structs.replace(entry.command.delta_id, sequence=10**6)
    command = msgspec.structs.replace(entry.command, delta_id=delta_id)
    entries = (msgspec.structs.replace(entry, term=tree.end.term, command=command),)
    end = tree.end
    archive.add_segment(Segment(shard, end, entries, end.index))
    assert build_origins() == expected
    archive.add_segment(Segment(shard, end, entries, end.index + 1))
    assert build_origins() != expected


def test_a_tablet_reads_the_disks_that_have_landed_at_its_entrance(tmp_path):
    """The tablet hears nothing, and every landing counts as one at its entrance."""
    outage = {"at_s": 0, "kind": "out_of_range", "target": "tablet", "duration_s": 100}
    keys = {"duration_s": 7201, "sorties": list_sorties([7200], [0]), "faults": [outage]}
    with patch_landings(0):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, "swarm.radio_time_s=40", **keys)
    checkpoint = read_checkpoint(directory, directory.read_plan().list_sorties()[1])
    versions = {
        row.tile: row.version
        for row in sorted(replay_run(tmp_path).applied, key=attrgetter("version"))
    }
    assert len(versions) > 3
    assert all(checkpoint[tile].origin.version >= version for tile, version in versions.items())


def test_all_drones_of_a_sortie_have_its_placement_error():
    sorties = [{**KEYS["sorties"][0], "placement_error_m": 0.5, "placement_error_deg": 5}]
    scenario = load_incident(
        *SORTIE_OVERRIDES, "sensor.pose_noise_m=0", **KEYS | {"sorties": sorties}
    )
    world, poses = build_world(scenario).select_sortie(1), set()
    for node_id in 1, 8:
        drone = Drone(world, node_id, boot_s=7200)
        poses.add((drone.estimate_position(7210), drone.get_flight_state(7210).yaw_rad))
    ((position, yaw_rad),) = poses
    assert math.dist(position, world.entrances[1]) == pytest.approx(0.5)
    assert abs(math.degrees(yaw_rad)) == pytest.approx(5)


def test_real_processes_continue_after_the_loss_of_a_tablet(tmp_path):
    keys = KEYS | {"sorties": KEYS["sorties"][:1]}
    faults = [
        {"at_s": 45, "kind": "crash", "target": "tablet", "tablet": 1, "duration_s": 5},
        {"at_s": 3600, "kind": "destroy", "target": "tablet", "tablet": 0},
    ]
    scenario = load_incident(*SORTIE_OVERRIDES, **keys, faults=faults)
    report = run_mission(scenario, tmp_path, mode="run", speed=10).report
    assert (report.violations, report.acknowledged_lost, report.shutdown_count) == ((), 0, 15)
    assert (report.process_count, report.tablets[0].final_recall) == (10, 0)
    assert report.deltas.acknowledged > 100
    # The recall also counts what the scouts see after the closing time, which is never saved.
    assert report.final_recall == report.tablets[1].final_recall > 0.8
    directory = RunDirectory(tmp_path)
    rows = sorted(replay_run(tmp_path).applied, key=attrgetter("version"))
    views = read_tablet_views(directory, name="tablet-1").views
    held_digests = {view.tile: f"{view.digest:08x}" for view in views}
    assert {row.tile: row.digest for row in rows}.items() <= held_digests.items()
    assert read_last_status(directory, "tablet-1")["archive"]["is_complete"]
    assert sum(t > START_TIMES_S[0] for t in list_acknowledgement_times(directory)) > 10


@pytest.mark.parametrize("is_blank", [False, True], ids=["checkpoint", "blank checkpoint"])
def test_scouts_correct_a_placement_error_before_they_write(tmp_path, is_blank):
    """The checkpoint is blank if the tablet at the entrance has missed the first sortie."""
    sortie = {**list_sorties([7200], [1])[0], "placement_error_m": 0.5, "placement_error_deg": 5}
    tablets = [{"entrance": 1, "start_s": 3600 * is_blank}]
    keys = {"duration_s": 7260, "tablets": tablets, "sorties": [sortie]}
    with patch_landings(None) if is_blank else nullcontext():
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, *FULL_SENSOR, **keys)
    plan = directory.read_plan().list_sorties()[1]
    assert any(tile.snapshot for tile in read_checkpoint(directory, plan).values()) != is_blank
    for name in plan.list_names(plan.scout_ids):
        records = [r for r in directory.read_telemetry(name) if r.status.get("pose")]
        unverified_s = max(r.t for r in records if not r.status["pose"]["shift_count"])
        assert unverified_s < records[0].t + 30
        assert not [r for r in records if r.t <= unverified_s and r.status["pose"]["is_verified"]]
        writes = [r for r in directory.read_history(name) if r["event"] == "submit"]
        assert all(r["t"] > unverified_s for r in writes)
    assert evaluate_mission(tmp_path).report.precision_min > 0.98
