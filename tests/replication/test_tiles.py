import random
import zlib
from unittest import mock

import pytest

from testbed.replication.fakes import FakeDisk, FakeModel, FakePlatform, FakeState, create_plan
from tilemesh.protocol.messages import Quality, ViewId
from tilemesh.replication.storage import store
from tilemesh.replication.storage.records import CorruptRecordError
from tilemesh.replication.storage.tiles import TileStore


@pytest.fixture(autouse=True)
def use_fake_states():
    with mock.patch("tilemesh.replication.storage.tiles.TileState", FakeState):
        yield


def create_tiles(version_count, max_base_age):
    """Return a store that has just reopened tile 0, its database, and the tile's states."""
    plan, platform = create_plan(max_base_age=max_base_age), FakePlatform(FakeDisk(), 1)
    store.create_tables(platform.disk.database)
    states = [FakeState(0, 0)]
    tiles = TileStore(plan, platform, FakeModel())
    for version in range(1, version_count + 1):
        states.append(FakeState(version, random.Random(version).getrandbits(32)))
        tiles.store_state(0, states[-1])
        assert tiles.versions[0] == version
    tiles = TileStore(plan, platform, FakeModel())
    assert tiles.load_version(0) == version_count
    return tiles, platform.disk.database, states


@pytest.mark.parametrize("max_base_age", [0, 1, 16, 20])
@pytest.mark.parametrize("version_count", [1, 15, 16, 17, 31, 32, 40])
def test_exactly_the_allowed_bases_are_kept(version_count, max_base_age):
    tiles, database, states = create_tiles(version_count, max_base_age)
    for version, state in enumerate(states):
        assert tiles.has_version(0, version) == (version_count - version <= max_base_age)
        assert not tiles.has_version(0, version) or tiles.load_state(0, version) == state
    assert len(list(store.TILES.scan(database, 0))) == min(version_count, max(max_base_age, 16))


def test_view_is_a_difference_only_from_a_held_view_that_matches():
    tiles, _, states = create_tiles(8, 4)
    held = ViewId(6, states[6].digest, Quality.GEOMETRY)
    assert tiles.read_view(0, Quality.FULL, held).reference == held
    for version, digest in ((6, 1), (2, states[2].digest), (9, 1)):
        name = ViewId(version, digest, Quality.GEOMETRY)
        assert tiles.read_view(0, Quality.FULL, name).reference is None


@pytest.mark.parametrize("missing_version", [32, 36, 40])
def test_record_that_vanishes_after_the_start_gives_no_state(missing_version):
    tiles, database, _ = create_tiles(40, 16)
    store.TILES.delete(database, 0, missing_version)
    with pytest.raises(CorruptRecordError, match=f"version {missing_version} of tile 0"):
        tiles.load_state(0, 40)


def test_stored_records_have_the_layout_of_their_format_version():
    _, database, states = create_tiles(16, 16)
    records = dict(store.TILES.scan(database, 0))
    digest_data = states[1].digest.to_bytes(4, "little")
    assert store.FORMAT_VERSION == 7
    assert records[1].difference == bytes.fromhex("0000 0200 0300 0100") + digest_data
    assert [version for version, record in records.items() if record.snapshot] == [16]
    assert zlib.decompress(records[16].snapshot, -12) == states[16].to_bytes()


def test_caches_are_counted_and_states_survive_without_them():
    tiles, _, states = create_tiles(20, 16)
    empty_bytes = tiles.nbytes
    digest, view = tiles.load_view(0, 18, Quality.GEOMETRY)
    assert tiles.nbytes >= empty_bytes + states[20].nbytes + view.nbytes
    tiles.resize_caches(empty_bytes - tiles.nbytes)
    assert tiles.nbytes == empty_bytes
    for version in range(21, 35):
        states.append(FakeState(version, version))
        tiles.store_state(0, states[-1])
    assert [tiles.load_state(0, version) for version in range(18, 35)] == states[18:]
    assert tiles.load_view(0, 18, Quality.GEOMETRY) == (digest, view)
    assert tiles.nbytes == empty_bytes
