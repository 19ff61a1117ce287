import contextlib
import itertools
import zlib

import numpy as np
import pytest

from testbed.model.codecs import CODEC
from testbed.model.scenes import (
    GRID,
    apply_frames,
    create_floor,
    create_random_codes,
    create_wall,
    render_frames,
)
from tilemesh.model.codec import range_coder
from tilemesh.model.codec.tile_codec import (
    FORMAT_VERSION,
    NO_REFERENCE,
    Codec,
    Content,
    select_network,
)
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import CELL_COUNT, MAX_SITES, get_cell_index
from tilemesh.model.field.site_codes import (
    BLANK_CODES,
    DELTA_KIND,
    DISTANCE,
    KIND_COUNT,
    MASK,
    SiteCodes,
)
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import ignore_operations
from tilemesh.model.scene_model import SceneModel
from tilemesh.model.weights import Weights, load_weights
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality

MODEL = SceneModel()


@pytest.fixture(scope="module")
def states():
    room = [create_floor(0.15), create_floor(2.85), create_wall(2.2)]
    first = apply_frames(MODEL, MODEL.create_state(), render_frames(room, [(1, 2, 1.5)]))
    second = apply_frames(MODEL, first, render_frames(room, [(3.2, 2, 1.5)]))
    return [MODEL.create_state(), first, second]


def test_views_round_trip_with_any_reference(states):
    views = [MODEL.build_view(state, quality) for state in states for quality in Quality]
    for view, reference in itertools.product(views, [None, *views]):
        decoded = MODEL.decode_view(MODEL.encode_view(view, reference), view.quality, reference)
        assert decoded == view
        assert decoded.digest == view.digest


def test_room_is_coded_compactly_and_a_difference_is_smaller(states):
    _, older, newer = (MODEL.build_view(state, Quality.GEOMETRY) for state in states)
    assert len(MODEL.encode_view(newer, older)) < len(MODEL.encode_view(newer)) < 150
    assert len(MODEL.encode_view(newer, newer)) < 20


def test_unchanged_regions_are_skipped(states):
    charges = []
    model = SceneModel(charge_operations=charges.append)
    view = MODEL.build_view(states[2], Quality.GEOMETRY)
    codes = view.codes.to_dense()
    codes[view.codes.sites[0], DISTANCE] += 1
    changed = TileView(view.quality, SiteCodes.from_dense(codes, view.codes.cells))
    model.encode_view(changed)
    data = model.encode_view(changed, view)
    assert charges[1] < charges[0] / 3
    assert model.decode_view(data, view.quality, view) == changed


@pytest.mark.parametrize("kind", range(KIND_COUNT))
def test_difference_round_trips_when_sites_and_cells_disappear(kind):
    random = np.random.default_rng(kind)
    reference_kind = min(kind, Quality.FULL)
    reference = Content(reference_kind, create_random_codes(random, reference_kind, 300))
    codes, cells = reference.codes.to_dense(), reference.codes.cells.copy()
    for site in random.choice(reference.codes.sites, 20):
        codes[site] = 0
        if site % 2:
            codes[site % CELL_COUNT :: CELL_COUNT] = 0
            cells[site % CELL_COUNT] = CELL_FREE
        content = Content(kind, SiteCodes.from_dense(codes, cells))
        assert CODEC.decode(CODEC.encode(content, reference), kind, reference) == content.codes


def pack_decisions(decisions):
    """Untrained weights code each decision as one inverted bit."""
    body = bytearray(np.packbits(np.logical_not(decisions)))
    body[-1] += len(decisions) % 8 > 0
    return bytes(body)


@pytest.mark.parametrize("region", ["row of cells", "layer of sites"])
def test_flagged_region_without_a_change_is_refused(region):
    """Otherwise a content would have several encodings."""
    codec = Codec(Weights.create_untrained().context_networks, ignore_operations)
    content = Content(Quality.EVIDENCE, SiteCodes(bytes([CELL_OCCUPIED]) + bytes(CELL_COUNT - 1)))
    valid = codec.encode(content, NO_REFERENCE)
    decisions = codec.trace_decisions(content, NO_REFERENCE)["bit"].tolist()
    assert valid[1:] == pack_decisions(decisions)
    if region == "row of cells":  # The last one, before the flags of six layers.
        decisions[-7:-6] = [1] + [0, 0] * 8
    else:
        decisions[-1:] = [1, 0]
    with pytest.raises(MalformedDataError, match="do not parse"):
        codec.decode(valid[:1] + pack_decisions(decisions), content.kind, NO_REFERENCE)


def test_flagged_row_of_sites_without_a_change_is_refused():
    """The next row has the only site, so the flag of their layer is valid."""
    codec = Codec(Weights.create_untrained().context_networks, ignore_operations)
    codes, cells = BLANK_CODES.to_dense(), BLANK_CODES.cells.copy()
    cells[[0, get_cell_index(0, 0, 1)]] = CELL_OCCUPIED
    codes[3 * CELL_COUNT + get_cell_index(0, 0, 1), MASK] = 14  # -y is coded last.
    content = Content(Quality.EVIDENCE, SiteCodes.from_dense(codes, cells))
    valid = codec.encode(content, NO_REFERENCE)
    decisions = codec.trace_decisions(content, NO_REFERENCE)["bit"].tolist()
    assert valid[1:] == pack_decisions(decisions)
    assert decisions[-8:-5] == [1, 0, 1]  # The flags of the layer and of its two rows.
    decisions[-7:-6] = [1, 0]
    with pytest.raises(MalformedDataError, match="do not parse"):
        codec.decode(valid[:1] + pack_decisions(decisions), content.kind, NO_REFERENCE)


def test_coded_bytes_are_exact_across_releases_and_processors():
    """Stored logs decode only while this holds; a change needs a new format version."""
    random, networks = np.random.default_rng(0), Weights.create_untrained().context_networks
    for name in ("embeddings", "outputs"):
        networks[name] = random.integers(-8, 9, networks[name].shape)
    codec, checksum = Codec(networks, ignore_operations), 0
    for kind, quality, site_count in itertools.product(range(KIND_COUNT), Quality, (5, 200)):
        content = Content(kind, create_random_codes(random, kind, site_count))
        reference = Content(quality, create_random_codes(random, quality, site_count))
        checksum = zlib.crc32(codec.encode(content, reference), checksum)
    assert (FORMAT_VERSION, checksum) == (2, 1984419500)


@pytest.mark.parametrize("kind", range(KIND_COUNT))
@pytest.mark.parametrize("site_count", [0, 1, 100, MAX_SITES])
def test_incompressible_content_round_trips_within_the_payload_limit(kind, site_count):
    random = np.random.default_rng([kind, site_count])
    content = Content(kind, create_random_codes(random, kind, site_count))
    reference = Content(Quality.FULL, create_random_codes(random, Quality.FULL, site_count))
    data = CODEC.encode(content, reference)
    assert len(data) <= MAX_PAYLOAD_BYTES
    assert CODEC.decode(data, kind, reference) == content.codes


@pytest.mark.parametrize("kind", [Quality.FULL, DELTA_KIND])
def test_content_beyond_the_bit_budget_is_refused(kind):
    dense = BLANK_CODES.to_dense()
    dense[: MAX_SITES + 1] = 15, 0, 0, 1, 0, 0, 0, 1, 0, 0
    codes = SiteCodes.from_dense(dense, np.full(CELL_COUNT, CELL_OCCUPIED, np.uint8))
    data = CODEC.encode(Content(kind, codes), NO_REFERENCE)
    assert len(data) < MAX_PAYLOAD_BYTES / 2
    with pytest.raises(MalformedDataError):
        CODEC.decode(data, kind, NO_REFERENCE)


def test_coded_size_matches_a_numpy_evaluation_of_the_network(states):
    content = Content(Quality.FULL, MODEL.build_view(states[2], Quality.FULL).codes)
    network = load_weights().context_networks[select_network(content.kind, NO_REFERENCE)]
    trace = CODEC.trace_decisions(content, NO_REFERENCE)
    embeddings = network["embeddings"].reshape(-1, range_coder.HIDDEN_COUNT)[trace["rows"]]
    hidden = np.maximum((embeddings * (trace["rows"] >= 0)[..., None]).sum(axis=1), 0)
    outputs = network["outputs"].reshape(-1, range_coder.HIDDEN_COUNT)[trace["node"]]
    logits = (hidden * outputs).sum(axis=1) + network["biases"][trace["node"]]
    logits = logits / range_coder.WEIGHT_SCALE**2 * np.where(trace["bit"], 1, -1)
    expected_bytes = np.log2(1 + np.exp(-logits.clip(-11, 11))).sum() / 8
    assert len(CODEC.encode(content, NO_REFERENCE)) == pytest.approx(expected_bytes + 1, abs=2)


def test_arbitrary_bytes_decode_to_a_valid_tile_or_raise(states):
    random = np.random.default_rng(0)
    base = MODEL.build_view(states[1], Quality.GEOMETRY)
    valid = MODEL.encode_view(MODEL.build_view(states[2], Quality.FULL), base)
    inputs = [b"", bytes(9), b"\xff" * MAX_PAYLOAD_BYTES, valid + b"\0"]
    inputs += [valid[:length] for length in range(len(valid))]
    inputs += [random.bytes(length) for length in random.integers(1, 40, 400)]
    inputs += [random.bytes(length) for length in random.integers(1, MAX_PAYLOAD_BYTES, 200)]
    for position in range(len(valid)):
        inputs.append(valid[:position] + bytes([valid[position] ^ 16]) + valid[position + 1 :])
    accepted_count = 0
    for data in inputs:
        with contextlib.suppress(MalformedDataError):
            view = MODEL.decode_view(data, Quality.FULL, base)
            assert MODEL.encode_view(view, base) == data
            assert np.isfinite(MODEL.extract_surface(GRID, 0, view).vertices).all()
            accepted_count += 1
        with contextlib.suppress(MalformedDataError):
            TileState.from_bytes(MODEL.merge_delta(states[1], base, data).to_bytes())
            accepted_count += 1
    assert accepted_count <= len(inputs) / 200


def test_payload_cannot_hold_a_frame(states):
    (frame, *_) = render_frames([create_floor(0.15)], [(2, 2, 1)])
    base = MODEL.build_view(states[0], Quality.GEOMETRY)
    image = frame.depth.tobytes() + frame.color.tobytes()
    valid = CODEC.encode(Content(DELTA_KIND, base.codes), Content(base.quality, base.codes))
    assert MODEL.merge_delta(states[0], base, valid) == states[0]
    assert len(image) > MAX_PAYLOAD_BYTES
    for payload in (image, image[:MAX_PAYLOAD_BYTES], valid + image[:100]):
        with pytest.raises(MalformedDataError):
            MODEL.merge_delta(states[0], base, payload)


def test_state_round_trips_and_damaged_states_are_refused(states):
    data = states[2].to_bytes()
    assert TileState.from_bytes(data).digest == states[2].digest != states[1].digest
    for damaged in (b"", data[:-1], b"\x09" + data[1:], data[:2] + b"\x7f" * (len(data) - 2)):
        with pytest.raises(MalformedDataError):
            TileState.from_bytes(damaged)
