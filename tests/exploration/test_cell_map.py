"""Cell maps converge through lossy, bounded messages, and malformed ones do no harm."""

import numpy as np
import pytest

from testbed.exploration.worlds import create_plan
from tilemesh.exploration.frontiers.cell_map import (
    CLAIM_LIFETIME_S,
    CellDigest,
    CellMap,
    CellUpdate,
    has_memory_for_cells,
)
from tilemesh.exploration.frontiers.cells import EDGE, SEEN, TOUCHED, VISITED
from tilemesh.exploration.frontiers.page_codec import PAGE_SHAPE, decode_pages, encode_pages
from tilemesh.exploration.frontiers.routes import UNREACHED, fill_costs
from tilemesh.model.kernel import ignore_operations
from tilemesh.nodes.navigation.messages import CellGossip
from tilemesh.replication.wire import encode_message

PLAN = create_plan((13, 11, 3))


def create_map():
    return CellMap(PLAN, ignore_operations)


def get_cells(cell_map):
    return cell_map.flags.reshape(cell_map.shape[::-1])


def exchange(now, client, server, loses_request=False, loses_answer=False):
    """Return the size of the larger message."""
    update, digest = client.create_request(now, 0, client.list_claimants(now))
    if not loses_request:
        server.merge_update(now, update)
    answer = server.answer_digest(now, 0, digest)
    if not (loses_request or loses_answer):
        client.merge_update(now, answer)
    return max(map(len, map(encode_message, (CellGossip(update, digest), CellGossip(answer)))))


@pytest.mark.parametrize("density", [0, 0.02, 0.5, 1])
def test_pages_decode_to_what_was_encoded(density):
    bits = np.random.default_rng(0).random((8, *PAGE_SHAPE, 8)) < density
    pages = np.packbits(bits, axis=-1)[..., 0]
    assert np.array_equal(decode_pages(encode_pages(pages), len(pages)), pages)


def test_maps_converge_despite_loss_and_a_restart_of_the_relay():
    generator, (relay, *scouts) = np.random.default_rng(1), (create_map() for _ in range(3))
    for scout in scouts:
        for z, y, x in generator.integers(1, (8, 45, 55), (12, 3)):
            get_cells(scout)[z : z + 4, y : y + 9, x : x + 9] |= TOUCHED | SEEN | 7 * EDGE
        get_cells(scout)[3, 4, generator.integers(1, 60)] |= VISITED
    expected = scouts[0].flags | scouts[1].flags
    for step in range(240):
        relay = create_map() if step == 20 else relay
        size = exchange(step, scouts[step % 2], relay, *(generator.random(2) < 0.3))
        assert size < 700
    for cell_map in (relay, *scouts):
        assert np.array_equal(cell_map.flags, expected)


@pytest.mark.parametrize("now", [10.0, 100_000.0])
def test_claim_passes_a_relay_and_expires(now):
    claimant, relay, other = (create_map() for _ in range(3))
    claimant.claim_cell(now, 7, 5000, flight_s=9)
    exchange(now + 1, claimant, relay)
    exchange(now + 2, other, relay)
    assert other.list_claimants(now + 2).tolist() == [7]
    assert (other.claimed_cells[7], other.claim_flights_s[7]) == (5000, 9)
    assert not len(other.list_claimants(now + CLAIM_LIFETIME_S))


def test_random_messages_raise_nothing_and_add_no_edge_into_the_padding():
    generator, cell_map = np.random.default_rng(2), create_map()
    for _ in range(200):
        ids = tuple(generator.integers(0, 300, 8).tolist())
        cell_map.merge_update(5.0, CellUpdate(ids, generator.bytes(900), generator.bytes(50), ids))
        digest = CellDigest(int(generator.integers(2**32)), 2**32 - 1, generator.bytes(40))
        assert cell_map.answer_digest(5.0, 1, digest) == CellUpdate()
    costs, source = np.empty(len(cell_map.flags), np.uint16), cell_map.find_cell((20, 20, 4))
    get_cells(cell_map)[1:-2, 1:-2, 1:-2] |= 7 * EDGE
    fill_costs(cell_map.flags, cell_map.shape, np.empty(0, np.int64), source, -1, costs)
    is_reached = (costs < UNREACHED).reshape(cell_map.shape[::-1])
    assert is_reached.sum() == is_reached[1:-1, 1:-1, 1:-1].sum() > 1000


def test_box_that_exceeds_the_memory_has_no_cell_map():
    assert has_memory_for_cells(PLAN)
    assert not has_memory_for_cells(create_plan((16, 16, 12)))
