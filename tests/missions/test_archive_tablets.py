"""Acknowledgements wait for two tablets' archives, which follow the logs from the launch on."""

import shutil
from unittest import mock

import pytest

from testbed.missions.incidents import patch_landings, read_last_status, simulate_incident
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.evaluation.history import read_history
from tilemesh.replication.admission.writes import WriteServer
from tilemesh.replication.archive.server import ArchiveServer
from tilemesh.runtime.options import RunOptions

TABLET_NAMES = "tablet", "tablet-1", "tablet-2"
LONG_RADIO_TIME = "swarm.radio_time_s=1800", "merge.send_redundant=false", "swarm.hotspot_drones=0"
LARGE_SITE = *LONG_RADIO_TIME, "building.width_m=48", "building.depth_m=48"


def check_acknowledgements(directory, start_s, end_s, max_delay_s):
    """Nine in ten deltas that were submitted from `start_s` to `end_s` are acknowledged in time."""
    history = read_history(directory)
    submits = [submit for submit in history.submits.values() if start_s <= submit.t < end_s]
    delays_s = [history.acks[s.delta].t - s.t for s in submits if s.delta in history.acks]
    assert len(submits) >= 10
    assert sum(delay_s < max_delay_s for delay_s in delays_s) >= 0.9 * len(submits)


def spy_on(owner, name):
    return mock.patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


@pytest.mark.parametrize("entrance", [0, 1])
def test_deltas_are_acknowledged_while_the_map_grows_beside_two_tablets(tmp_path, entrance):
    overrides = *LARGE_SITE, f"building.entrances={entrance + 1}", "duration_s=60"
    with spy_on(WriteServer, "handle_delta") as handle_delta:
        directory = simulate_incident(tmp_path, *overrides, tablets=[{"entrance": entrance}])
    check_acknowledgements(directory, 0, 40, max_delay_s=20)
    assert handle_delta.call_count < 1.5 * len(read_history(directory).submits)  # Few queries.


def test_a_log_reaches_three_tablets_of_one_entrance_but_leaves_its_leader_once(tmp_path):
    overrides = "merge.send_redundant=false", "swarm.hotspot_drones=0"
    with spy_on(ArchiveServer, "_send_reply") as send_reply:
        directory = simulate_incident(tmp_path, *overrides, tablets=[{}, {}])
    statuses = [
        read_last_status(directory, n)["archive"] for n in ("tablet", "tablet-1", "tablet-2")
    ]
    assert all(status["is_complete"] for status in statuses)
    sent_count = sum(len(call.args[3].segment.entries) for call in send_reply.call_args_list)
    assert 50 < sent_count < 1.3 * statuses[0]["entry_count"]


def test_acknowledged_deltas_survive_the_radios_and_any_one_tablet(tmp_path):
    """The tablets are cut off while segments are on their way."""
    outages = [
        {"at_s": 45, "kind": "out_of_range", "target": "tablet", "tablet": n, "duration_s": 100}
        for n in range(3)
    ]
    with patch_landings(None):
        directory = simulate_incident(tmp_path / "run", tablets=[{}, {}], faults=outages)
    for name in TABLET_NAMES:
        path = shutil.copytree(directory.path, tmp_path / name)
        (path / "nodes" / name / "node.archive").unlink(missing_ok=True)
        audit = audit_run(path)
        assert audit.acknowledged_count > 30
        assert audit.acknowledged_lost == 0


@pytest.mark.parametrize("is_destroyed", [False, True], ids=["full disk", "destroyed"])
def test_another_tablet_replaces_a_primary_one(tmp_path, is_destroyed):
    def break_archive(node, node_directory, get_time):
        if node_directory.name == "tablet-1" and not is_destroyed:
            (node_directory / "node.archive").symlink_to("/dev/full")

    faults = [{"at_s": 15, "kind": "destroy", "target": "tablet", "tablet": 1}] * is_destroyed
    options = RunOptions(tablet_hook=break_archive)
    directory = simulate_incident(
        tmp_path, *LARGE_SITE, "duration_s=90", options=options, tablets=[{}, {}], faults=faults
    )
    check_acknowledgements(directory, 0, 60, max_delay_s=60)
