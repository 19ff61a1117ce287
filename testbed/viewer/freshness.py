"""Reads the tablet's status of a `Swarm` under faults."""

from testbed.viewer.clients import create_client
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.viewer.annotations import AnnotationStore, PriorityRegion
from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.trust import Freshness

TRUSTED_STATES = {Freshness.RECEIVED, Freshness.UNMAPPED}


def send_request(swarm, path, has_ended=False):
    clock = LiveClock()
    clock.has_ended = has_ended
    clock.set_time(swarm.now)
    return create_client(swarm.mission.get_database_path(TABLET_ID).parents[2], clock=clock).get(
        f"/api/{path}"
    )


def read_status(swarm):
    return send_request(swarm, "status?accepts_rollback=true").json()


def mark_tiles(swarm, floor, tiles):
    store = AnnotationStore(swarm.mission.directory.get_node_directory("tablet"))
    store.write_priority_region(PriorityRegion(floor, (0, 0), (99, 99), list(tiles), swarm.now))
    swarm.get_node(TABLET_ID).set_priority_tiles(tiles)


def list_trusted_tiles(swarm):
    states = read_status(swarm)["tile_states"]
    return {tile for tile, state in enumerate(states) if state in TRUSTED_STATES}


def restart_out_of_range(swarm, wipes_disk):
    swarm.accept_delivery = lambda envelope: envelope.destination != TABLET_ID
    swarm.restart_node(TABLET_ID, wipes_disk=wipes_disk)


def format_dropout(count):
    fault = f'at_s = 12, kind = "out_of_range", target = "scouts", count = {count}'
    return f"faults=[{{{fault}, duration_s = 80}}]"
