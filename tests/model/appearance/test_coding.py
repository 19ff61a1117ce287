import tracemalloc

import numpy as np
import pytest

from testbed.model.appearance.patterns import MODEL
from testbed.model.scenes import create_random_codes
from tilemesh.model.appearance import hash_table
from tilemesh.model.appearance.blocks import MAX_BLOCKS, list_blocks
from tilemesh.model.appearance.model import MAX_DELTA_BYTES
from tilemesh.model.codec.sections import Section, join_sections, split_sections
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.merge import merge_codes
from tilemesh.model.field.site_codes import DELTA_KIND
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.merge_rules import load_merge_rule
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality
from tilemesh.replication.storage import tile_records


def create_geometry(random, site_count):
    blank = MODEL.create_state()
    codes = create_random_codes(random, DELTA_KIND, site_count)
    base = MODEL.build_view(blank, Quality.GEOMETRY)
    return merge_codes(blank, base, codes, load_merge_rule("prior"))


def create_features(random, state, density, amplitude=127):
    blocks = list_blocks(MODEL.build_view(state, Quality.EVIDENCE).codes)
    blocks = blocks[random.random(len(blocks)) < 0.9]
    shape = blocks["features"].shape
    blocks["weights"] = random.integers(1, 256, (len(blocks), 1))
    blocks["features"] = random.integers(-amplitude, amplitude + 1, shape)
    blocks["features"] *= random.random(shape) < density
    return blocks


def set_features(state, blocks, step):
    return TileState(state.data, hash_table.build_table(step, blocks))


@pytest.mark.parametrize("seed", range(12))
def test_views_and_deltas_round_trip(seed):
    random = np.random.default_rng(seed)
    step, density = int(random.integers(1, 16)), random.choice([0.02, 0.2, 1])
    old = create_geometry(random, int(random.integers(20, 300)))
    old = set_features(old, create_features(random, old, density), step)
    base = MODEL.build_view(TileState(old.data), Quality.EVIDENCE)
    delta = MODEL.appearance.create_delta(create_features(random, old, 0.3), step, base)
    blocks = MODEL.decode_delta(delta.payload, base).appearance.copy_blocks()
    assert blocks[blocks["weights"][:, 0] > 0].tobytes() == delta.sent_blocks.tobytes()
    assert len(delta.payload) < MAX_DELTA_BYTES + 8
    new = MODEL.merge_delta(old, base, delta.payload)
    for quality in Quality:
        view = MODEL.build_view(new, quality)
        assert bool(view.appearance) == (quality != Quality.GEOMETRY)
        for reference in (None, *(MODEL.build_view(old, other) for other in Quality)):
            assert MODEL.decode_view(MODEL.encode_view(view, reference), quality, reference) == view


def test_difference_costs_only_the_changed_blocks():
    random = np.random.default_rng(0)
    state = create_geometry(random, 200)
    blocks = create_features(random, state, 0.2, amplitude=30)
    old = MODEL.build_view(set_features(state, blocks, 4), Quality.FULL)
    blocks["features"][:10] //= 2
    new = MODEL.build_view(set_features(state, blocks, 4), Quality.FULL)
    sizes = [len(MODEL.appearance.encode_view(new, reference)) for reference in (old, None)]
    assert sizes[0] < sizes[1] / 10


@pytest.mark.fresh_process
def test_fullest_tile_fits_a_message_and_the_working_memory():
    random = np.random.default_rng(0)
    state = create_geometry(random, 600)
    features = create_features(random, state, 1)
    state = set_features(state, features, 12)
    base = MODEL.build_view(TileState(state.data), Quality.EVIDENCE)
    view = MODEL.build_view(state, Quality.FULL)
    data, payload = (
        MODEL.encode_view(view),
        MODEL.appearance.create_delta(features, 1, base).payload,
    )
    assert len(view.appearance.copy_blocks()) == MAX_BLOCKS
    assert len(split_sections(data, Section)[Section.APPEARANCE]) <= MAX_PAYLOAD_BYTES
    assert MODEL.decode_view(data, Quality.FULL) == view
    for call in (
        lambda: MODEL.appearance.create_delta(features, 1, base),
        lambda: MODEL.merge_delta(state, base, payload),
        lambda: MODEL.build_view(state, Quality.FULL),
        lambda: MODEL.encode_view(view, view),
        lambda: MODEL.decode_view(data, Quality.FULL),
    ):
        call()
        tracemalloc.start()
        call()
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak_bytes < WORKING_MEMORY_BYTES


def test_arbitrary_bytes_are_refused():
    random = np.random.default_rng(0)
    state = create_geometry(random, 150)
    base = MODEL.build_view(state, Quality.EVIDENCE)
    payload = MODEL.appearance.create_delta(create_features(random, state, 0.1), 4, base).payload
    section = split_sections(payload, Section)[Section.APPEARANCE]
    sections = [section[:1], section[:-9], section + b"\1\1\1\1\1"]
    sections += [b"\4" + random.bytes(size) for size in [*random.integers(9, 900, 200), 9216]]
    for data in sections:
        with pytest.raises(MalformedDataError):
            MODEL.merge_delta(state, base, join_sections({Section.APPEARANCE: data}))
    with pytest.raises(MalformedDataError):
        TileState.from_bytes(state.data + b"\x20\4")


def test_stored_records_lead_both_ways_while_the_table_grows_and_shrinks():
    random = np.random.default_rng(0)
    plain = create_geometry(random, 100)
    states = [plain, *(set_features(plain, create_features(random, plain, d), 3) for d in (0, 1))]
    assert len({len(state.to_bytes()) for state in states}) == 3
    for old, new in zip(states, states[1:] + states[:1], strict=True):
        record = tile_records.create_record(1, old.to_bytes(), new.to_bytes())
        for start, end in ((old, new), (new, old)):
            data = tile_records.apply_differences(start.to_bytes(), [record])
            assert TileState.from_bytes(data) == end
            assert end.matches(data)
            assert not start.matches(data)
