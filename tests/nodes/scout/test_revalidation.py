from dataclasses import replace

import numpy as np
import pytest

from tilemesh.nodes.revalidation_messages import ConflictQuery, ConflictReply, Opening
from tilemesh.protocol.geometry import CELL_OCCUPIED
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import Quality


def find_occupied_cells(swarm):
    """Return a (tile, cell) mask of the tablet's map."""
    is_occupied = np.zeros((swarm.plan.grid.tile_count, 8, 8, 6), bool)
    for coded in swarm.read_tablet_views():
        view = swarm.model.decode_view(coded.data, Quality(coded.quality))
        is_occupied[coded.tile] = view.cells == CELL_OCCUPIED
    return is_occupied


def suppress_unread_tiles(evidence):
    """Sensor noise would otherwise cause a write, and so a read, of any tile now and then."""
    exceeds_flush_threshold, record_view, read_buffers = (
        evidence.exceeds_flush_threshold,
        evidence.record_view,
        [],
    )

    def record_read_buffer(now, tile, view):
        record_view(now, tile, view)
        read_buffers.append(evidence.pending.get(tile))

    evidence.record_view = record_read_buffer
    evidence.exceeds_flush_threshold = lambda pending: (
        any(pending is other for other in read_buffers) and exceeds_flush_threshold(pending)
    )


@pytest.mark.parametrize("delivers_replies", [True, False])
def test_scouts_remove_the_phantom_of_a_lost_scout(start_swarm, delivers_replies):
    """The others read the tiles before the phantom appeared, and have nothing new to write."""
    swarm = start_swarm(
        "duration_s=200", "building.floors=1", "sensor.width=32", "sensor.height=24"
    )
    swarm.accept_delivery = lambda e: delivers_replies or not isinstance(e.message, ConflictReply)
    swarm.run_for(120)
    for scout in map(swarm.get_node, swarm.scout_ids[1:]):
        suppress_unread_tiles(scout._evidence)
    was_occupied, scout_id = find_occupied_cells(swarm), swarm.scout_ids[0]
    frame = swarm.world.render_frame(scout_id, 0)
    frame = replace(frame, position=np.array([8.1, 7.1, 2.0]), depth=np.full_like(frame.depth, 0.8))
    for _ in range(6):  # The frame is far from the flight path, so it bypasses the localizer.
        swarm.get_node(scout_id)._handle_corrected_frame(swarm.now, frame)
    swarm.get_node(scout_id).handle_sensor_frame = lambda now, frame: None

    def count_phantom_cells():
        return np.count_nonzero((find_occupied_cells(swarm) & ~was_occupied)[5, :3, 4:, 3:5])

    swarm.wait_until(lambda: count_phantom_cells() >= 5)
    swarm.simulator.kill_node(scout_id)
    swarm.run_for(30)
    assert (count_phantom_cells() == 0) == delivers_replies


def test_replica_names_a_tile_whose_deck_covers_an_opening(start_swarm):
    swarm = start_swarm("building.floors=2")
    swarm.drain()
    is_occupied, grid = find_occupied_cells(swarm), swarm.plan.grid
    first_upper_tile = grid.get_tile_id(0, 0, 1)
    tile = first_upper_tile + is_occupied[first_upper_tile:, :, :, 0].sum(axis=(1, 2)).argmax()
    scout = swarm.get_node(swarm.scout_ids[0])
    for layer, is_conflict in ((0, True), (3, False)):
        is_open = is_occupied[tile, :, :, layer] == is_conflict
        query = ConflictQuery((), (Opening(int(tile), layer, np.packbits(is_open).tobytes()),))
        reply_count = len(swarm.list_deliveries(ConflictReply))
        target = scout._directory.get_tile_route(tile).target
        scout._context.send_message(swarm.now, target, query, TrafficClass.BACKLOG)
        swarm.run_for(5)
        replies = [item.message for item in swarm.list_deliveries(ConflictReply)[reply_count:]]
        assert replies == [ConflictReply((), (tile,))] * is_conflict
