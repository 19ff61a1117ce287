"""When, and with whom, a node exchanges its sector table.

A scout reports to its gateway and asks it; a relay asks a neighbour. The rate per node does not
grow with the swarm, and falls with the measured load. Drones on their way out stay silent, unless
they depend on each other to find doors or stairs.
"""

import math
from typing import Final

import numpy as np

from tilemesh.exploration.deployment import plan_first_claims
from tilemesh.exploration.navigator import Navigator
from tilemesh.exploration.sector_table import Digest, SectorTable, Update
from tilemesh.exploration.sectors import has_rooms
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.navigation.messages import Gossip
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.stations import estimate_flight_s

_MIN_INTERVAL_S: Final = 4.0
_MAX_INTERVAL_S: Final = 16.0
_AREA_PER_EXCHANGE_M: Final = 28.0
"""In m2 per metre of flight between two exchanges. Crowded scouts need them more often."""
_ROOM_INTERVAL_S: Final = 6.0
_IDLE_FACTOR: Final = 3.0
_SWEEP_FACTOR: Final = 2.0
"""A sweeping scout hears its neighbours' swaths, and needs the flags only afterward."""
_BUSY_LOAD: Final = 0.4
_SATURATION_WEIGHT: Final = 0.5
_APPROACH_S: Final = 15.0
_PEER_SCALE_M: Final = 10.0
"""Relays prefer near neighbours, since they have the most relevant tables."""


def scale_interval(context: NodeContext, interval_s: float) -> float:
    """Lengthen `interval_s` by the measured load."""
    mesh = context.mesh
    load_factor = 1 + (mesh.get_load() / _BUSY_LOAD) ** 2
    return interval_s * max(load_factor, _SATURATION_WEIGHT * mesh.get_saturation())


def select_neighbour(context: NodeContext, includes_flying: bool) -> int | None:
    mesh, generator = context.mesh, context.platform.random
    neighbours = [item for item in mesh.list_neighbours() if item.is_landed or includes_flying]
    weights = [(1 + item.distance_m / _PEER_SCALE_M) ** -2 for item in neighbours]
    return generator.choices(neighbours, weights)[0].node_id if neighbours else None


class Gossiper:
    def __init__(self, context: NodeContext, table: SectorTable) -> None:
        self._context, self._table, plan, grid = context, table, context.plan, table.grid
        area = grid.shape[0] * grid.shape[1]
        first_layers = plan_first_claims(plan)[plan.replica_count + 1 :] // area
        scout_counts = np.bincount(first_layers, minlength=grid.shape[2]).clip(min=1)
        flights_m = area * (grid.side * grid.voxel_m) ** 2 / scout_counts / _AREA_PER_EXCHANGE_M
        self._intervals_s = (flights_m / plan.navigation.speed_m_s).clip(
            _MIN_INTERVAL_S, _MAX_INTERVAL_S
        )
        """By layer."""
        self._sent_s, self._changed_s = -math.inf, 0.0
        self._exchange_count = 0

    def handle_gossip(self, now: float, source: int, gossip: Gossip) -> None:
        self._table.merge_update(now, gossip.update)
        if gossip.update.pages or gossip.update.finished_pages:
            self._changed_s = now
        if gossip.digest is not None:
            answer = self._table.answer_digest(now, gossip.digest)
            if answer != Update():
                self._send_gossip(now, source, answer)

    def poll(self, now: float, navigator: Navigator | None, is_relay: bool) -> None:
        context, table = self._context, self._table
        if now < self._sent_s + _MIN_INTERVAL_S:
            return
        has_bottlenecks, position = table.has_bottlenecks, context.platform.get_position()
        is_flying, goal = (navigator.is_flying, navigator.goal) if navigator else (False, None)
        focus = table.grid.find_sector(position)
        interval_s = float(self._intervals_s[table.grid.get_layer(focus)])
        interval_s = min(interval_s, _ROOM_INTERVAL_S) if has_rooms(table.flags) else interval_s
        interval_s *= _SWEEP_FACTOR if navigator and navigator.is_sweeping else 1.0
        if not (is_flying or (is_relay and now < self._changed_s + _IDLE_FACTOR * interval_s)):
            interval_s *= _IDLE_FACTOR
        if now < self._sent_s + scale_interval(context, interval_s):
            return
        if navigator and navigator.is_deploying and not has_bottlenecks:
            if (
                goal is None
                or estimate_flight_s(context.plan, position, table.grid.get_center_m(goal))
                > _APPROACH_S
            ):
                return
            focus = goal
        elif goal is not None and self._exchange_count % 3 == 2:
            focus = goal
        peer = (
            select_neighbour(context, has_bottlenecks) if is_relay else context.mesh.get_gateway()
        )
        if peer is not None:
            self._sent_s, self._exchange_count = now, self._exchange_count + 1
            if not is_relay:
                context.reporter.report_to_gateway(now)
            self._send_gossip(now, peer, *table.create_request(now, context.node_id, focus))

    def _send_gossip(
        self, now: float, peer: int, update: Update, digest: Digest | None = None
    ) -> None:
        key = "gossip", digest is None
        self._context.send_message(
            now, peer, Gossip(update, digest), TrafficClass.CONTROL, key=key, is_expendable=True
        )
