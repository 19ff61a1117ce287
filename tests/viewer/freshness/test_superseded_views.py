"""A view that lacks saved deltas, or a whole later sortie, has no verified floor."""

import dataclasses
import sqlite3
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from tilemesh.model.scene_model import SceneModel
from tilemesh.model.verification.layer import SHAPE, Verdict
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.viewer.tablet_map import TabletMap


@pytest.mark.parametrize("key", ["superseded_versions", "incomplete_tiles"])
def test_floor_is_unverified_until_the_successor_arrives(run_directory, key):
    tablet_map = TabletMap(run_directory / "nodes/tablet")
    snapshot, model = tablet_map.archive.read_snapshot(), SceneModel()
    verdicts = np.full(SHAPE, Verdict.FLAT, np.uint8).tobytes()

    def store_and_count_verified(offset_s, version_offset=None, **fields):
        path, t = run_directory / "nodes/tablet/node.sqlite", snapshot.t + offset_s
        with closing(sqlite3.connect(path)) as database, database:
            store = TabletStore(database)
            for row in snapshot.views.values() if version_offset is not None else ():
                view = model.decode_view(row.data, row.quality)
                data = model.encode_view(dataclasses.replace(view, verification=verdicts))
                version = row.version + version_offset
                store.append_view(t, row.tile, version, row.digest, row.quality, data)
            store.append_status(replace(snapshot.status, t=t, **fields))
        plan = tablet_map.get_floor_plan(tablet_map.archive.read_snapshot(), tablet_map.floors[0])
        return np.count_nonzero(plan.is_verified)

    versions = {tile: row.version for tile, row in snapshot.views.items()}
    fields = {key: versions if key == "superseded_versions" else sorted(versions)}
    verified_count = store_and_count_verified(1, 0)
    assert verified_count > 100
    assert store_and_count_verified(2, **fields) == 0
    assert store_and_count_verified(3, 1, superseded_versions=versions) == verified_count
