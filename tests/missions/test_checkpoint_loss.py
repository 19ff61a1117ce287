"""Acknowledged deltas reach the next sortie, whatever happens to a tablet's checkpoint."""

from unittest import mock

from testbed.missions.incidents import (
    SORTIE_OVERRIDES,
    list_acknowledgement_times,
    list_sorties,
    patch_landings,
    simulate_incident,
)
from tilemesh.evaluation.audit.run_audit import audit_run
from tilemesh.replication.checkpoint.copy import CheckpointCopy
from tilemesh.replication.checkpoint.records import Chunk
from tilemesh.runtime.archive_files import read_checkpoint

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
    assert not [text for text in audit_run(tmp_path).violations if "last sortie lacks" in text]
