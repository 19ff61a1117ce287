"""A scout's gateway: the relay with which it keeps a link open.

On a saturated channel, only a message opens that link. Scouts that pass relays would otherwise fill
the channel with handshakes, which are so late that their peers have left.
"""

import math
from collections.abc import Callable
from typing import Final

from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE
from tilemesh.network.discovery.neighbours import NeighbourEntry, NeighbourTable
from tilemesh.network.link.link_table import LinkTable
from tilemesh.network.packets import NO_NODE

KEEP_ALIVE_INTERVAL_S: Final = 6.0
"""A link that carries other traffic this often needs no keep-alive."""
_REPLY_TIMEOUT_S: Final = 8.0

# In hops.
_SIGNAL_WEIGHT: Final = 0.5
_HANDOVER_PENALTY: Final = 0.3
_UNOPENED_PENALTY: Final = 0.3
_CUT_OFF_PENALTY: Final = 1.5
_DOWN_PENALTY: Final = 20.0


class Attachment:
    def __init__(
        self,
        table: LinkTable,
        neighbours: NeighbourTable,
        send_keep_alive: Callable[[float, int], None],
    ) -> None:
        self.gateway = NO_NODE
        self._table, self._neighbours = table, neighbours
        self._send_keep_alive, self._kept_alive_s = send_keep_alive, -math.inf
        self._requests: dict[int, float] = {}
        """By relay that replies will come through, when this node last sent it a message."""

    def record_request(self, now: float, relay: int) -> None:
        self._requests[relay] = now

    def run_maintenance(self, now: float) -> None:
        relays = [entry for entry in self._neighbours.entries.values() if entry.is_relay]
        best = min(relays, key=lambda entry: self._rank_gateway(now, entry), default=None)
        if best is None:
            self.gateway = NO_NODE
            return
        if self._table.context.load_meter.is_saturated:
            self.gateway = best.node_id
            self._cancel_handshakes()
            self._redirect_replies(now)
            return
        link = self._table.get_link(best.node_id)
        if link.is_established or not self._has_working_gateway():
            self.gateway = best.node_id
        if not link.is_established:
            link.open(now)
            return
        self._redirect_replies(now)
        # On a busy channel the gateway changes often, and each change would cost a notice.
        gap_s = KEEP_ALIVE_INTERVAL_S * (1 - 1 / self._table.context.load_meter.retry_factor)
        if now >= max(link.last_sent_at + KEEP_ALIVE_INTERVAL_S, self._kept_alive_s + gap_s):
            self._kept_alive_s = now
            self._send_keep_alive(now, self.gateway)

    def _cancel_handshakes(self) -> None:
        for link in list(self._table.context.active_links.values()):
            if not (link.is_established or link.has_packets() or link.peer == self.gateway):
                link.close()

    def _has_working_gateway(self) -> bool:
        link = self._table.links.get(self.gateway)
        is_open = link is not None and link.is_established and not link.is_down
        return is_open and self.gateway in self._neighbours.entries

    def _redirect_replies(self, now: float) -> None:
        """Tell each relay that may hold a reply, and is out of reach, of the new gateway."""
        usable_ids = {entry.node_id for entry in self._neighbours.list_usable()}
        for relay, sent_at in list(self._requests.items()):
            if now - sent_at > _REPLY_TIMEOUT_S:
                del self._requests[relay]
            elif relay not in usable_ids:
                del self._requests[relay]
                self._send_keep_alive(now, relay)

    def _rank_gateway(self, now: float, entry: NeighbourEntry) -> float:
        link, meter = self._table.links.get(entry.node_id), self._table.context.load_meter
        return (
            entry.link_cost / HOP_COST
            + _SIGNAL_WEIGHT * entry.distance_m / self._neighbours.reach_m
            + _HANDOVER_PENALTY * meter.retry_factor * (entry.node_id != self.gateway)
            + _UNOPENED_PENALTY * (link is None or not link.is_established)
            + _DOWN_PENALTY * (link is not None and link.is_down)
            + _CUT_OFF_PENALTY * (self._neighbours.get_tablet_offer(entry) == UNREACHABLE)
            + (max(0.0, link.get_silence_s(now) - 1) if link else 0.0)
        )
