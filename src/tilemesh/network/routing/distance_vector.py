"""The cost of this node's best route to every relay, and the choice of those to advertise.

Each destination numbers its beacons, and a route carries the newest number that came along it.
As in Babel (RFC 8966), a node changes its next hop only for a newer number, or for the same one
from a neighbour that is closer than this node has been. Routes therefore never loop, and those to
a lost node are withdrawn without counting to infinity.

A node whose own link fails keeps advertising for a grace period, while it waits for a newer number
and packets take detours. After that period, one neighbour's withdrawal voids all offers that are no
newer, so a missed beacon cannot keep a route alive, and only a newer number restores the route.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.network.discovery import beacons
from tilemesh.network.discovery.beacons import (
    HOP_COST,
    MAX_SEQUENCE_ADVANCE,
    SEQUENCE_MASK,
    UNREACHABLE,
)
from tilemesh.network.discovery.neighbours import NeighbourEntry, NeighbourTable
from tilemesh.protocol.mission import TABLET_ID

_GRACE_S: Final = 12.0
"""From the last new sequence number. One that is older suggests that its destination has failed."""
_GRACE_PER_HOP_S: Final = 1.25
_TABLET_GRACE_SHARE: Final = 0.5
"""Every beacon carries the route to the tablet, so its numbers arrive sooner."""
_WITHDRAWN_GRACE_SHARE: Final = 0.7
"""A neighbour that withdraws the newest number has mostly waited a whole period for another."""
_SETTLING_S: Final = 5.0
_HOLD_DOWN_S: Final = 20.0
"""After this long without a route, any cost is accepted."""
_SEQUENCE_EXPIRY_S: Final = 45.0
"""After this long without an advance, the numbers may have wrapped, so any other one is newer.

By then no neighbour may still offer a route to a dead node, or that route would spread again.
"""
_SIGNIFICANT_CHANGE: Final = HOP_COST
_SIGNIFICANT_SHARE: Final = 0.25
_REPEAT_COUNT: Final = 3
_CHANGE_PRIORITY: Final = 4.0
_ROUTE: Final = np.dtype(
    [
        ("cost", np.int16),
        ("last_cost", np.int16),  # The last `lowest_cost`, which a dying link does not raise.
        ("advertised_cost", np.int16),
        ("lowest_cost", np.int16),  # Since the sequence number last changed.
        ("sequence", np.int16),
        ("next_hop", np.int16),
        ("repeat_count", np.int16),  # Of the beacons that are still to carry its gain or loss.
        ("reached_at", np.float64),
        ("newest_sequence", np.int16),  # Of any neighbour's offer.
        ("advanced_at", np.float64),
        ("priority", np.float32),
    ],
    align=True,
)
_NO_ROUTE: Final = np.array(
    [(UNREACHABLE, 0, UNREACHABLE, UNREACHABLE, 0, -1, 0, -np.inf, 0, -np.inf, 0)], _ROUTE
)


class DistanceVector:
    def __init__(self, node_id: int, neighbours: NeighbourTable, now: float) -> None:
        self._replica_count = neighbours.destination_count - 1
        self._settled_at, self._has_settled = now + _SETTLING_S, False
        self._node_id = node_id
        self._neighbours = neighbours
        self._routes = _NO_ROUTE.repeat(neighbours.destination_count)
        self._costs = b""

    def get_memory_bytes(self) -> int:
        return self._routes.nbytes + len(self._costs)

    def get_cost(self, destination: int) -> int:
        return self._costs[destination] if destination < len(self._costs) else UNREACHABLE

    def get_advance_time(self, destination: int) -> float:
        """Return when the sequence number of `destination` last advanced, as it does if alive."""
        is_known = destination < len(self._routes)
        return float(self._routes["advanced_at"][destination]) if is_known else -np.inf

    def is_changing(self) -> bool:
        """Return whether a cost differs from the one that was last advertised."""
        return bool(self._find_changes().any())

    def can_gain_tablet_route(self, neighbour: int) -> bool:
        entry = self._neighbours.entries.get(neighbour)
        return entry is not None and entry.costs[TABLET_ID] < UNREACHABLE == self.get_cost(
            TABLET_ID
        )

    def update_routes(self, now: float) -> bool:
        """Return whether a route was gained or lost."""
        if added_count := self._neighbours.destination_count - len(self._routes):
            self._routes = np.concatenate([self._routes, _NO_ROUTE.repeat(added_count)])
        routes, self._has_settled = self._routes, now >= self._settled_at
        costs = routes["cost"]
        was_unreachable = costs == UNREACHABLE
        is_forgotten = was_unreachable & (routes["reached_at"] < now - _HOLD_DOWN_S)
        routes["lowest_cost"][is_forgotten] = UNREACHABLE
        if entries := self._neighbours.list_usable():
            self._select_routes(now, entries)
        else:
            costs[:], routes["next_hop"] = UNREACHABLE, -1
        self._costs = costs.astype(np.uint8).tobytes()
        is_changed = (costs == UNREACHABLE) != was_unreachable
        routes["repeat_count"][is_changed] = _REPEAT_COUNT
        return bool(is_changed.any())

    def pop_changes(self, count: int) -> bytes:
        """Encode the route to the tablet, and up to `count` that were lately gained or lost."""
        repeat_counts = self._routes["repeat_count"]
        ranked = np.argsort(-repeat_counts, kind="stable")[:count]
        is_chosen = np.zeros(len(repeat_counts), np.bool_)
        is_chosen[ranked[repeat_counts[ranked] > 0]] = is_chosen[TABLET_ID] = True
        repeat_counts[is_chosen & (repeat_counts > 0)] -= 1
        return self._encode_routes(np.flatnonzero(is_chosen & self._list_known()))

    def pop_routes(self, space: int) -> bytes:
        """Encode the routes that fit in `space` bytes: changed and near ones most often."""
        routes, is_changed = self._routes, self._find_changes()
        priorities = routes["priority"]
        priorities += np.sqrt(HOP_COST / routes["cost"]) + _CHANGE_PRIORITY * is_changed
        priorities[TABLET_ID] = np.inf
        known = np.flatnonzero(self._list_known())
        ranked = known[np.argsort(-priorities[known], kind="stable")]
        count = space // beacons.ROUTE_BYTES
        while len(data := self._encode_routes(chosen := np.sort(ranked[:count]))) > space:
            count -= max(1, (len(data) - space) // (2 * beacons.ROUTE_BYTES))
        # A changed route keeps some priority, since this beacon may be lost.
        priorities[chosen] = _CHANGE_PRIORITY / 2 * is_changed[chosen]
        routes["advertised_cost"][chosen] = routes["cost"][chosen]
        return data

    def _list_known(self) -> NDArray[np.bool_]:
        """Right after a restart, neighbours may keep the routes that this node has yet to learn."""
        is_known: NDArray[np.bool_] = self._routes["reached_at"] > -np.inf
        is_known[: self._replica_count + 1] |= self._has_settled
        is_known[self._node_id : self._node_id + 1] = False
        return is_known

    def _encode_routes(self, destinations: NDArray[np.intp]) -> bytes:
        routes = self._routes[destinations]
        is_withdrawn = routes["cost"] == UNREACHABLE
        sequences = np.where(is_withdrawn, routes["newest_sequence"], routes["sequence"])
        columns = destinations.tolist(), sequences.tolist(), routes["cost"].tolist()
        return beacons.encode_routes(zip(*columns, strict=True))

    def _select_routes(self, now: float, entries: list[NeighbourEntry]) -> None:
        routes = self._routes
        lowest = routes["lowest_cost"]
        peers, link_costs = np.array([(e.node_id, e.link_cost) for e in entries], np.int16).T
        advertised = _stack_rows([entry.costs for entry in entries])
        sequences = _stack_rows([entry.sequences for entry in entries])
        offers = advertised + link_costs[:, None]
        offers[:, self._node_id : self._node_id + 1] = UNREACHABLE
        advances = sequences - routes["sequence"] & SEQUENCE_MASK
        is_feasible = np.where(advances == 0, advertised < lowest, advances <= MAX_SEQUENCE_ADVANCE)
        is_current = peers[:, None] == routes["next_hop"]
        is_feasible |= is_current | (advertised == 0) | (lowest == UNREACHABLE)
        self._record_advances(now, sequences, offers < UNREACHABLE)
        graces_s = _GRACE_S + _GRACE_PER_HOP_S / HOP_COST * routes["last_cost"]
        graces_s[TABLET_ID] *= _TABLET_GRACE_SHARE
        grace_shares = (now - routes["advanced_at"]) / np.minimum(graces_s, 2 * _GRACE_S)
        is_recent = grace_shares < 1
        is_withdrawn = (advertised == UNREACHABLE) & (sequences == routes["newest_sequence"])
        is_void = is_withdrawn.any(axis=0) & (grace_shares >= _WITHDRAWN_GRACE_SHARE)
        is_void |= ~is_recent & (routes["cost"] == UNREACHABLE)
        is_feasible &= ~is_void | (advertised == 0)
        feasible_offers = np.where(is_feasible, offers, UNREACHABLE)
        best = feasible_offers.argmin(axis=0), np.arange(len(routes))
        costs = np.minimum(feasible_offers[best], UNREACHABLE)
        is_routed = costs < UNREACHABLE
        np.copyto(lowest, costs, where=is_routed & ((advances[best] > 0) | (costs < lowest)))
        np.copyto(routes["sequence"], sequences[best], where=is_routed)
        routes["next_hop"] = np.where(is_routed, peers[best[0]], -1)
        routes["reached_at"][is_routed] = now
        np.copyto(routes["last_cost"], lowest, where=is_routed)
        is_starved = ~is_routed & is_recent & (offers.min(axis=0) < UNREACHABLE)
        is_starved &= ~is_current.any(axis=0)
        np.copyto(routes["cost"], costs, where=~is_starved)

    def _record_advances(
        self, now: float, sequences: NDArray[np.uint8], is_offered: NDArray[np.bool_]
    ) -> None:
        routes = self._routes
        advances = (sequences - routes["newest_sequence"] & SEQUENCE_MASK) * is_offered
        is_lost = routes["advanced_at"] < now - _SEQUENCE_EXPIRY_S
        advances = (advances * ((advances <= MAX_SEQUENCE_ADVANCE) | is_lost)).max(axis=0)
        routes["newest_sequence"] = routes["newest_sequence"] + advances & SEQUENCE_MASK
        is_first = (routes["advanced_at"] == -np.inf) & is_offered.any(axis=0)
        routes["advanced_at"][is_first | (advances > 0)] = now

    def _find_changes(self) -> NDArray[np.bool_]:
        costs, advertised = self._routes["cost"], self._routes["advertised_cost"]
        limits = np.maximum(_SIGNIFICANT_CHANGE, _SIGNIFICANT_SHARE * np.minimum(costs, advertised))
        is_changed: NDArray[np.bool_] = np.abs(costs - advertised) >= limits
        return is_changed


def _stack_rows(rows: list[bytearray]) -> NDArray[np.uint8]:
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), -1)
