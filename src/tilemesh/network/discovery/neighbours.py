"""The nodes whose beacons this one hears, with the cost of each link and the routes they offer.

A beacon only nominates a link. Whether it works in both directions is learned when it is used.
A silent neighbour is probed if both ends have landed, so congestion alone never removes it.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.network.discovery import beacons
from tilemesh.network.discovery.beacons import HOP_COST, UNREACHABLE, Beacon, RouteCoverage
from tilemesh.network.discovery.destinations import DestinationTable
from tilemesh.network.link.frames import MalformedFrameError
from tilemesh.network.link.link import Link
from tilemesh.network.link.link_table import LinkTable
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan

WEAK_LINK_COST: Final = 2 * HOP_COST

_MIN_BEACON_INTERVAL_S: Final = 2.0
_BEACON_BUDGET_BYTES: Final = 1_700
"""Each neighbour adds the air time of this many bytes to the beacon interval."""
_MEMORY_LIMIT_BYTES: Final = 150_000
_ENTRY_BYTES: Final = 620
_OFFER_BYTES: Final = 3
_MAX_OMISSION_COUNT: Final = 16
"""An offer ends once this many partial tables have omitted it. Lost beacons never end it."""
_PROBE_INTERVAL_COUNT: Final = 3.3
_BUSY_INTERVAL_COUNT: Final = 2.6
"""Added under contention, in which a radio misses more beacons."""
_EXPIRY_INTERVAL_COUNT: Final = 6
_DRIFT_SPEEDS: Final = 2.0
"""How fast a moving link is assumed to weaken while it is not heard, in flight speeds."""
_SIGNAL_GAIN: Final = 0.2
_SIGNAL_MEMORY_S: Final = 6.0
_SIGNAL_MARGIN_M: Final = 3.0
"""The noise that remains in the weakest of many smoothed signals."""
_MIN_REACH_M: Final = 20.0
"""Among signals that are all stronger than this, the noise hides which is weak."""
_FADE_START: Final = 0.55
"""Share of the reach from which a moving link may break at any moment."""
_FADE_HOPS: Final = 6.0
_STRONG_SHARE: Final = 0.45
_MAX_SHARE: Final = 1.5
_GOOD_DELIVERY_RATE: Final = 0.4
_MAX_LOSS_HOPS: Final = 1.5
_CONTENTION_HOPS: Final = 1.0
"""Added to a link at full range: it has more hidden senders than a short one."""
_ONE_CHANNEL_HOPS: Final = 2.0
"""Replaces that where no session protects long frames from them."""
_SHORT_LINK_DISCOUNT: Final = 0.5
"""There, several short hops are cheaper than a long one, and a usual link still costs one hop."""
_HIDDEN_SHARE: Final = 0.55
"""Of the reach. The sender on a shorter link senses every radio that can destroy its frame."""
_HIDDEN_HOPS: Final = 16.0
"""Times the squared excess over that: the further attempts on a saturated channel."""
_MAX_HIDDEN_HOPS: Final = 3.0


@dataclass(slots=True, eq=False)
class NeighbourEntry:
    node_id: int
    heard_at: float
    distance_m: float
    costs: bytearray
    """By column of the `DestinationTable`: the cost that it advertises."""
    sequences: bytearray
    omission_counts: bytearray
    position: bytes = b""
    is_relay: bool = False
    is_landed: bool = False
    is_search_blocked: bool = False
    link_cost: int = HOP_COST
    path_delays_s: Sequence[float] = ()
    """By index in `plan.tablet_ids`."""
    beacon_at: float = 0.0
    table_at: float = 0.0
    """When its routing table last arrived, or was asked for."""
    own_position: Vector | None = None
    """Where this node was at `heard_at`."""


def stack_rows(rows: list[bytearray]) -> NDArray[np.uint8]:
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), len(rows[0]))


class NeighbourTable:
    def __init__(self, plan: MissionPlan, table: LinkTable) -> None:
        self.entries: dict[int, NeighbourEntry] = {}
        self.destinations = DestinationTable(table.context.node_id, plan)
        self.is_landed = False
        self.position = plan.entrance
        self._weakest_m = 0.0
        self._plan = plan
        self._table = table

    def get_memory_bytes(self) -> int:
        return len(self.entries) * (_ENTRY_BYTES + _OFFER_BYTES * len(self.destinations.node_ids))

    def get_offer(self, entry: NeighbourEntry, destination: int) -> int:
        """Return the cost from the neighbour of `entry` to `destination`."""
        if entry.node_id == destination:
            return 0
        column = self.destinations.columns.get(destination)
        return UNREACHABLE if column is None else entry.costs[column]

    def get_tablet_offer(self, entry: NeighbourEntry) -> int:
        """Return the cost from the neighbour of `entry` to its nearest tablet."""
        return min(self.get_offer(entry, tablet_id) for tablet_id in self._plan.tablet_ids)

    def get_path_delay_s(self, entry: NeighbourEntry, destination: int) -> float:
        """Return how long the feed queues from `entry` on; 0 unless `destination` is a tablet."""
        delays_s = zip(self._plan.tablet_ids, entry.path_delays_s, strict=False)
        return next((delay_s for tablet_id, delay_s in delays_s if tablet_id == destination), 0.0)

    def compute_beacon_interval(self, min_neighbour_count: int = 0) -> float:
        """Return the interval that keeps beacons to a fixed share of a listener's air time."""
        budget_bytes = _BEACON_BUDGET_BYTES * max(min_neighbour_count, len(self.entries))
        return max(_MIN_BEACON_INTERVAL_S, budget_bytes / self._plan.radio.bytes_per_s)

    @property
    def reach_m(self) -> float:
        """The weakest signal that this radio receives, as far as frames have shown it."""
        return max(_MIN_REACH_M, self._weakest_m - _SIGNAL_MARGIN_M)

    def list_usable(self) -> list[NeighbourEntry]:
        links = self._table.links
        return [
            entry
            for node_id, entry in self.entries.items()
            if node_id not in links or not links[node_id].is_down
        ]

    def list_fading(self, now: float) -> list[NeighbourEntry]:
        """Return the relays that are about to expire, although their last signal was strong."""
        silent_at = now - (_EXPIRY_INTERVAL_COUNT - 1) * self.compute_beacon_interval()
        return [
            entry
            for entry in self.list_usable()
            if entry.is_relay
            and max(entry.heard_at, entry.table_at) < silent_at
            and entry.distance_m < _STRONG_SHARE * self.reach_m
        ]

    def record_signal(self, now: float, sender: int, distance_m: float) -> None:
        if entry := self.entries.get(sender):
            gain = _SIGNAL_GAIN
            if not (self.is_landed and entry.is_landed):
                gain = min(1.0, gain + (now - entry.heard_at) / _SIGNAL_MEMORY_S)
            entry.distance_m += gain * (distance_m - entry.distance_m)
            entry.heard_at, entry.own_position = now, self.position
            self._weakest_m = max(self._weakest_m, entry.distance_m)

    def record_beacon(
        self, now: float, sender: int, flags: int, counter: int, beacon: Beacon, distance_m: float
    ) -> None:
        is_relay = bool(flags & beacons.IS_RELAY)
        if sender in self._table.context.scout_ids and not is_relay:
            self._remove_entry(sender)
            return
        self.record_signal(now, sender, distance_m)
        entry = self.entries.get(sender) or self._add_entry(now, sender, distance_m)
        if entry.is_relay and not is_relay:
            entry.costs = bytearray((UNREACHABLE,)) * len(entry.costs)
        entry.position, entry.is_relay, entry.beacon_at = beacon.position, is_relay, now
        entry.path_delays_s = beacon.path_delays_s
        entry.is_landed = bool(flags & beacons.IS_LANDED)
        entry.is_search_blocked = bool(flags & beacons.IS_SEARCH_BLOCKED)
        self._update_cost(now, entry)
        routes = (
            *beacons.decode_routes(beacon.routes * is_relay),
            (sender, counter & beacons.SEQUENCE_MASK, 0),
        )
        self._record_offers(now, entry, routes, beacon.coverage)
        if link := self._table.links.get(sender):
            link.handle_beacon(now)

    def get_link(self, now: float, node_id: int) -> Link:
        link = self._table.get_link(node_id)
        if not link.is_established and (entry := self.entries.get(node_id)):
            self._update_cost(now, entry)
        return link

    def run_maintenance(self, now: float) -> None:
        interval_s = self.compute_beacon_interval()
        meter = self._table.context.load_meter
        probe_count = _PROBE_INTERVAL_COUNT + _BUSY_INTERVAL_COUNT * meter.contention
        for node_id, entry in list(self.entries.items()):
            share = self._update_cost(now, entry)
            missed_count = (now - entry.heard_at) / interval_s
            if (
                node_id in self._table.context.scout_ids
                and now - entry.beacon_at > 2 * _EXPIRY_INTERVAL_COUNT * interval_s
            ):
                self._remove_entry(node_id)  # A scout that no longer relays still answers probes.
                continue
            if missed_count < probe_count and share < _MAX_SHARE:
                continue
            link = self._table.links.get(node_id)
            if self.is_landed and entry.is_landed and not (link and link.is_down):
                # On a saturated channel, most beacons and probes on a weak link collide.
                is_deferred = meter.is_saturated and entry.link_cost >= WEAK_LINK_COST
                if not is_deferred or missed_count >= probe_count * (1 + meter.saturation):
                    self._table.get_link(node_id).request_answer(now)
            elif missed_count > _EXPIRY_INTERVAL_COUNT or share == _MAX_SHARE:
                self._remove_entry(node_id)
        self._evict_destinations(now)

    def _record_offers(
        self,
        now: float,
        entry: NeighbourEntry,
        routes: Iterable[tuple[int, int, int]],
        coverage: RouteCoverage,
    ) -> None:
        columns, offered_columns = self.destinations.columns, set()
        for destination, sequence, cost in routes:
            column = columns.get(destination)
            if column is None:
                column = self._admit_destination(destination, cost + entry.link_cost)
            if column is not None:
                entry.sequences[column], entry.costs[column] = sequence, cost
                entry.omission_counts[column] = 0
                offered_columns.add(column)
        if coverage is RouteCoverage.CHANGES:
            return
        entry.table_at = now
        for column in range(self.destinations.permanent_count, len(entry.costs)):
            if entry.costs[column] < UNREACHABLE and column not in offered_columns:
                entry.omission_counts[column] += 1
                is_overdue = entry.omission_counts[column] >= _MAX_OMISSION_COUNT
                if is_overdue or coverage is RouteCoverage.ALL:
                    entry.costs[column] = UNREACHABLE

    def _admit_destination(self, node_id: int, cost: int) -> int | None:
        if node_id >= self._table.context.node_count:
            raise MalformedFrameError(f"destination {node_id} does not exist")
        column = self.destinations.admit_destination(node_id, cost)
        for entry in self.entries.values() if column is not None else ():
            if len(entry.costs) == column:
                entry.costs.append(UNREACHABLE)
                entry.sequences.append(0)
                entry.omission_counts.append(0)
        return column

    def _evict_destinations(self, now: float) -> None:
        destinations = self.destinations
        costs = [UNREACHABLE] * len(destinations.node_ids)
        if len(costs) > destinations.permanent_count and (entries := self.list_usable()):
            link_costs = np.array([entry.link_cost for entry in entries], np.int16)
            offers = stack_rows([entry.costs for entry in entries]) + link_costs[:, None]
            costs = offers.min(axis=0).tolist()
        for column in destinations.evict_destinations(now, costs):
            for entry in self.entries.values():
                entry.costs[column] = UNREACHABLE

    def _add_entry(self, now: float, node_id: int, distance_m: float) -> NeighbourEntry:
        while self.get_memory_bytes() > _MEMORY_LIMIT_BYTES:
            self._remove_entry(max(self.entries.values(), key=lambda e: e.link_cost).node_id)
        costs = bytearray((UNREACHABLE,)) * len(self.destinations.node_ids)
        entry = NeighbourEntry(
            node_id, now, distance_m, costs, bytearray(len(costs)), bytearray(len(costs))
        )
        entry.own_position, entry.table_at = self.position, now
        self.entries[node_id] = entry
        self._table.set_relaying(node_id, True)
        return entry

    def _remove_entry(self, node_id: int) -> None:
        self.entries.pop(node_id, None)
        self._table.set_relaying(node_id, False)
        if (link := self._table.links.get(node_id)) and link.is_down and not link.is_established:
            self._table.remove_link(link)

    def _update_cost(self, now: float, entry: NeighbourEntry) -> float:
        """Set `entry.link_cost`, and return its signal as a share of `reach_m`."""
        radio, link = self._plan.radio, self._table.links.get(entry.node_id)
        is_moving = not (self.is_landed and entry.is_landed)
        drift_m = (
            is_moving * _DRIFT_SPEEDS * self._plan.navigation.speed_m_s * (now - entry.heard_at)
        )
        drift_m = max(drift_m, math.dist(self.position, entry.own_position or self.position))
        share = min(_MAX_SHARE, max(0.0, entry.distance_m + drift_m) / self.reach_m)
        hops = 1 + is_moving * _FADE_HOPS * max(0.0, share - _FADE_START) ** 2
        if self._table.context.has_one_shared_channel:
            hops += _ONE_CHANNEL_HOPS * share**3 - _SHORT_LINK_DISCOUNT
            hidden_hops = min(_MAX_HIDDEN_HOPS, _HIDDEN_HOPS * max(0.0, share - _HIDDEN_SHARE) ** 2)
            hops += hidden_hops * min(1.0, self._table.context.load_meter.saturation)
        elif radio.shared_channel:
            hops += _CONTENTION_HOPS * share**3
        if link:
            link.is_marginal = is_moving and share > _STRONG_SHARE
            excess = _GOOD_DELIVERY_RATE / (1.01 - link.loss_rate) - 1
            hops += min(_MAX_LOSS_HOPS, max(0.0, excess))
        entry.link_cost = round(HOP_COST * hops)
        return share
