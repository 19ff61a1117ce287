"""Acknowledged deltas reach the next sortie, whatever happens to a tablet's files."""

import shutil
import struct
from collections import Counter
from contextlib import closing
from unittest import mock

import pytest

from testbed.missions.incidents import (
    SORTIE_OVERRIDES,
    create_recovering_options,
    flip_bit,
    keep_destroyed_logs,
    list_acknowledgement_times,
    list_sorties,
    patch_landings,
    read_last_status,
    simulate_incident,
)
from testbed.viewer.clients import create_client
from tilemesh.cli.recover import _describe_loss, _read_acknowledgements
from tilemesh.evaluation.audit.replay import replay_run
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.nodes.tablet.archiver import Archiver
from tilemesh.nodes.tablet.history_copier import HistoryCopier
from tilemesh.nodes.tablet.sortie_start import list_history_gaps
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.protocol.messages import RestoredView
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.checkpoint.lineage import rebuild_tile
from tilemesh.replication.checkpoint.records import Chunk
from tilemesh.runtime.archive_files import describe_damaged_history, read_archives, read_checkpoint
from tilemesh.runtime.history_files import open_history
from tilemesh.runtime.options import RunOptions
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import read_tablet_views

WIPE = {"at_s": 1001, "kind": "wipe", "target": "tablet", "duration_s": 1}
KEYS = {"duration_s": 1100, "sorties": list_sorties([1000], [0]), "faults": [WIPE]}


def list_acknowledged_tiles(directory, start_s):
    records = (r for name in directory.list_clients() for r in directory.read_history(name))
    return {r["tile"] for r in records if r["event"] == "ack" and r["t"] > start_s}


def test_tablet_without_the_start_of_a_tile_confirms_none_of_its_deltas(tmp_path):
    handle_message = CheckpointCopy.handle_message

    def drop_chunks(copy, now, source, message):
        if not isinstance(message, Chunk):
            handle_message(copy, now, source, message)

    with mock.patch.object(CheckpointCopy, "handle_message", drop_chunks):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, **KEYS)
    mapped_tiles = list_acknowledged_tiles(directory, 0) - list_acknowledged_tiles(directory, 1000)
    records = (r for name in directory.list_clients() for r in directory.read_history(name))
    assert mapped_tiles & {r["tile"] for r in records if r["event"] == "submit" and r["t"] > 1000}
    checkpoint = read_checkpoint(directory, directory.read_current_plan())
    assert not any(checkpoint[tile].snapshot for tile in list_acknowledged_tiles(directory, 1000))


def test_wiped_tablet_fetches_the_starts_that_acknowledgements_wait_for(tmp_path):
    keys = KEYS | {"duration_s": 2030, "sorties": list_sorties([1000, 2000], [0, 0])}
    with patch_landings(None):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    assert sum(1000 < t < 2000 for t in list_acknowledgement_times(directory)) > 10
    assert list_lacking_deltas(tmp_path) == []


def flip_record_bit(path, tile):
    offset, size = struct.unpack_from("<II", path.read_bytes(), 4 + 8 * tile)
    flip_bit(path, offset + size // 2)


def list_lacking_deltas(path):
    return [text for text in audit_run(path).violations if "but the last sortie lacks it" in text]


def rebuild_tiles(directory):
    plan = directory.read_current_plan()
    history = open_history(directory.get_database_path("tablet"), plan)
    gaps = list_history_gaps(history)
    return [rebuild_tile(history, tile) for tile in range(plan.grid.tile_count)], gaps


@pytest.fixture(scope="module")
def flown_directory(tmp_path_factory):
    """Bits flip in the checkpoint and in the earlier archive, early in sortie 1."""
    path = tmp_path_factory.mktemp("damage") / "run"
    flipped_paths = []

    def flip_bits(t, telemetry):
        if t > 1005 and not flipped_paths:
            flipped_paths.extend((path / "nodes/tablet").glob("node.[ac]*"))
            for tile in list_acknowledged_tiles(RunDirectory(path), 0):
                flip_record_bit(path / "nodes/tablet/node.checkpoint-1", tile)
            flip_bit(path / "nodes/tablet/node.archive", 30)

    keys, options = KEYS | {"faults": []}, RunOptions(monitor=flip_bits)
    with patch_landings(None):
        directory = simulate_incident(path, *SORTIE_OVERRIDES, options=options, **keys)
    assert flipped_paths
    return directory


@pytest.fixture
def directory(flown_directory, tmp_path):
    return RunDirectory(shutil.copytree(flown_directory.path, tmp_path / "run"))


def test_running_tablet_repairs_its_checkpoint_and_its_earlier_archive(flown_directory):
    assert replay_run(flown_directory.path).mismatches == []
    assert audit_run(flown_directory.path).violations == []
    assert read_last_status(flown_directory, "tablet")["archive"]["is_complete"]


@pytest.mark.parametrize("damage", ["flipped", "deleted"])
def test_checkpoint_of_a_stopped_tablet_is_rebuilt_for_the_next_sortie(directory, damage):
    expected, path = rebuild_tiles(directory), directory.path / "nodes/tablet/node.checkpoint-1"
    tile = min(list_acknowledged_tiles(directory, 1000))
    if damage == "flipped":
        flip_record_bit(path, tile)
        (mismatch,) = describe_damaged_history(directory, directory.read_current_plan())
        assert mismatch == f"tablet has a damaged checkpoint of sortie 1, in tiles {tile}"
    else:
        path.unlink()
    assert audit_run(directory.path).violations == []
    assert rebuild_tiles(directory) == expected == (expected[0], [])


def test_record_that_cannot_be_rebuilt_is_named(directory):
    mapped = read_checkpoint(directory, directory.read_current_plan())
    tile = min(t for t in list_acknowledged_tiles(directory, 1000) if mapped[t].snapshot)
    flip_record_bit(directory.path / "nodes/tablet/node.checkpoint-1", tile)
    (directory.path / "nodes/tablet/node.archive").unlink()
    _, (gap,) = rebuild_tiles(directory)
    assert f"sortie 1 started tiles {tile}, and cannot rebuild them" in gap


@pytest.mark.parametrize("fraction", [0.1, 0.9999])
def test_damaged_archive_of_a_stopped_tablet_is_named(directory, fraction):
    path = directory.path / "nodes/tablet/node.archive-1"
    flip_bit(path, int(fraction * path.stat().st_size))
    _, (gap,) = rebuild_tiles(directory)
    assert "its archive of sortie 1 is damaged" in gap
    assert any(
        "has a damaged archive of sortie 1" in t for t in replay_run(directory.path).mismatches
    )


@pytest.mark.parametrize("frame_count", [0, 5])
def test_shortened_archive_of_the_only_tablet_is_named(directory, frame_count):
    path = directory.path / "nodes/tablet/node.archive-1"
    path.write_bytes(b"\xd7\x1e".join(path.read_bytes().split(b"\xd7\x1e")[: frame_count + 1]))
    _, (gap,) = rebuild_tiles(directory)
    assert "its archive of sortie 1 lacks the ends of the logs" in gap
    (mismatch,) = describe_damaged_history(directory, directory.read_current_plan())
    assert "tablet has a damaged archive of sortie 1" in mismatch


@pytest.mark.parametrize(("name", "sortie"), [("node.archive", 0), ("node.archive-1", 1)])
def test_replay_names_a_deleted_archive(directory, name, sortie):
    (directory.path / "nodes/tablet" / name).unlink()
    mismatches = replay_run(directory.path).mismatches
    assert any(f"tablet has a damaged archive of sortie {sortie}" in text for text in mismatches)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="no other device is left once the radios have stopped",
)
def test_acknowledged_deltas_outlast_the_only_tablets_disk_between_sorties(tmp_path):
    keys = KEYS | {"duration_s": 1002, "faults": [WIPE | {"at_s": 500}]}
    with patch_landings(None):
        simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    assert audit_run(tmp_path).acknowledged_lost == 0


def test_new_tablet_names_the_sortie_whose_logs_it_lacks(tmp_path):
    outage = {"at_s": 1000, "kind": "out_of_range", "target": "tablet", "duration_s": 200}
    keys = KEYS | {"tablets": [{"start_s": 1001}], "faults": [outage]}
    archive = read_last_status(simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys), "tablet-1")[
        "archive"
    ]
    assert (archive["is_complete"], archive["missing_sorties"]) == (False, [0])
    assert archive["is_only_copy"]


def test_tablet_marks_the_tiles_that_lack_its_archived_deltas(tmp_path):
    keys = KEYS | {"duration_s": 1002, "tablets": [{"entrance": 1, "start_s": 500}], "faults": []}
    keys["sorties"] = list_sorties([1000], [1])
    with patch_landings(None):
        simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    tiles = {int(text.split()[6]) for text in list_lacking_deltas(tmp_path)}
    assert tiles
    assert tiles <= set(create_client(tmp_path).get("/api/status").json()["outdated_tiles"])


def test_tablet_that_is_behind_marks_the_tiles_that_another_may_have_more_of(tmp_path):
    faults = [
        {"at_s": 25, "kind": "out_of_range", "target": "tablet", "duration_s": 100},
        {"at_s": 1000, "kind": "out_of_range", "target": "tablet", "tablet": 1, "duration_s": 100},
    ]
    keys = KEYS | {"duration_s": 1030, "tablets": [{"entrance": 1}], "faults": faults}
    with patch_landings(None):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    tiles = {int(text.split()[6]) for text in list_lacking_deltas(tmp_path)}
    assert tiles
    assert tiles <= set(create_client(tmp_path).get("/api/status").json()["outdated_tiles"])
    assert any("still lacks a part of sortie 0" in gap for gap in rebuild_tiles(directory)[1])


def test_deltas_that_only_a_skipped_sortie_has_restored_are_offered_again(tmp_path):
    """Tablet 1 has sortie 0's deltas only in the log of sortie 1, and sortie 2 starts blank."""
    keys = {
        "duration_s": 2100,
        "tablets": [{"entrance": 1, "start_s": 500}, {"start_s": 1500}],
        "sorties": list_sorties([1000, 2000], [1, 0]),
        "faults": [{"at_s": 1200, "kind": "destroy", "target": "tablet"}],
    }
    with (
        patch_landings(None),
        mock.patch.object(HistoryCopier, "poll"),
    ):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, **keys)
    records = (r for name in directory.list_clients() for r in directory.read_history(name))
    acknowledged_ids = {r["delta"] for r in records if r["event"] == "ack"}
    first_epoch = directory.read_current_plan().sortie.first_epoch
    rows = [r for r in replay_run(tmp_path).applied if r.replica == "tablet-1"]
    counts = Counter(row.delta for row in rows if get_epoch(row.version) >= first_epoch)
    assert {counts[delta_id] for delta_id in acknowledged_ids} == {1}


@pytest.mark.parametrize(
    "loss_s", [50, 1014, 1024], ids=["earlier sortie", "during the restore", "after it"]
)
def test_deltas_are_offered_again_after_a_recovery(tmp_path, loss_s):
    """Sortie 1 starts blank. The shards that lose all members continue on empty logs."""
    keys = {
        "duration_s": 1200,
        "tablets": [{"entrance": 1, "start_s": 500}],
        "sorties": list_sorties([1000], [1]),
        "faults": [{"at_s": loss_s, "kind": "destroy", "target": "replicas", "count": 3}],
    }
    overrides = *SORTIE_OVERRIDES, "swarm.radio_time_s=200"
    options = create_recovering_options(tmp_path)
    with patch_landings(None):
        simulate_incident(tmp_path, *overrides, options=options, **keys)
    assert any(get_epoch(row.version) % 32 for row in replay_run(tmp_path).applied)
    assert list_lacking_deltas(tmp_path) == []


def test_audit_accepts_deltas_that_only_the_next_sortie_restores(tmp_path):
    """The recovery comes after the closing time."""
    faults = [{"at_s": 140, "kind": "destroy", "target": "replicas", "count": 3}]
    keys, options = (
        KEYS | {"duration_s": 1040, "faults": faults},
        create_recovering_options(tmp_path),
    )
    overrides = *SORTIE_OVERRIDES, "swarm.radio_time_s=220"
    with patch_landings(None), keep_destroyed_logs():
        simulate_incident(tmp_path, *overrides, options=options, **keys)
    assert any(row.version >= 32_000_000 > row.base_version for row in replay_run(tmp_path).applied)
    assert audit_run(tmp_path).violations == []


def test_recover_counts_only_the_deltas_that_are_at_risk(directory):
    """No replica's disk is left, but the tablet has archived both sorties."""
    plan = directory.read_current_plan()
    shard, records = max(_read_acknowledgements(directory, plan).items(), key=lambda i: len(i[1]))
    assert all(record["t"] > 1000 for record in records)
    assert "has 0 such" in _describe_loss(directory, plan, shard, {0: "tablet"}, records)
    assert "has 0 such" not in _describe_loss(directory, plan, shard, {}, records)


def list_merged_views(directory):
    """Return the tile and the version of each view that the last sortie's logs have merged."""
    archive = read_archives(directory, directory.read_current_plan())["tablet"]
    commands = (entry.command for segment in archive.segments for entry in segment.entries)
    return {(c.tile, c.base_version) for c in commands if isinstance(c, RestoredView)}


def test_view_is_not_merged_while_another_tablet_has_its_deltas(tmp_path):
    """Tablet 1 shows more than it has archived, and prepares the sortie all the same."""
    outage = {"at_s": 25, "kind": "out_of_range", "target": "tablet", "tablet": 1}
    keys = {
        "duration_s": 1060,
        "tablets": [{"entrance": 1}],
        "sorties": list_sorties([1000], [1]),
        "faults": [outage | {"duration_s": 200}],
    }
    handle_message = Archiver.handle_message

    def drop_last_segments(archiver, now, source, message):
        if archiver._context.node_id == TABLET_ID or not 15 < now < 1000:
            handle_message(archiver, now, source, message)

    with patch_landings(None), mock.patch.object(Archiver, "handle_message", drop_last_segments):
        directory = simulate_incident(tmp_path, *SORTIE_OVERRIDES, "swarm.radio_time_s=160", **keys)
    assert list_merged_views(directory) == set()
    assert audit_run(tmp_path).violations == []
    views = read_tablet_views(directory, name="tablet-1").views
    assert all({view.tile: get_epoch(view.version) for view in views}.values())
    with closing(directory.open_database("tablet-1")) as database:
        statuses = [TabletStore(database).read_status(t) for t in range(1001, 1061)]
    assert any(status.superseded_versions for status in statuses)
    assert (statuses[-1].superseded_versions, statuses[-1].incomplete_tiles) == ({}, [])
