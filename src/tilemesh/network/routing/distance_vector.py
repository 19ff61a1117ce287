"""The cost of this node's best route to each destination in its scope, and which to advertise.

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
    RouteCoverage,
)
from tilemesh.network.discovery.neighbours import NeighbourEntry, NeighbourTable, stack_rows
from tilemesh.network.packets import NO_NODE

_GRACE_S: Final = 12.0
"""From the last new sequence number. One that is older suggests that its destination has failed."""
_GRACE_PER_HOP_S: Final = 1.25
_TABLET_GRACE_SHARE: Final = 0.5
"""Every beacon carries the routes to the tablets, so their numbers arrive sooner."""
_TABLET_GRACE_INTERVAL_COUNT: Final = 4.0
_MAX_TABLET_GRACE_S: Final = 40.0
"""Where beacons are lost, a tablet's grace period follows the interval between its numbers."""
_INTERVAL_GAIN: Final = 0.25
_INNER_SCOPE_SHARE: Final = 0.8
"""Of the horizon. A route beyond it is mostly gained or lost because a scope has shifted."""
_WITHDRAWN_GRACE_SHARE: Final = 0.7
"""A neighbour that withdraws the newest number has mostly waited a whole period for another."""
_MAX_GRACE_SHARE: Final = 1.75
"""A route to a relay then ends without any withdrawal, and before `_SEQUENCE_EXPIRY_S`."""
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
_INDEX_BYTES: Final = 9
_ROUTE: Final = np.dtype(
    [
        ("destination", np.int16),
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
        ("advance_interval_s", np.float32),
        ("priority", np.float32),
        ("lost_at", np.float64),  # Unless it has a route, or was outside the inner scope.
    ],
    align=True,
)
_NO_ROUTE: Final = np.array(
    [
        (
            NO_NODE,
            UNREACHABLE,
            0,
            UNREACHABLE,
            UNREACHABLE,
            0,
            -1,
            0,
            -np.inf,
            0,
            -np.inf,
            0,
            0,
            -np.inf,
        )
    ],
    _ROUTE,
)


class DistanceVector:
    """Its rows are the columns of the `DestinationTable`, as of the last `update_routes`."""

    def __init__(self, neighbours: NeighbourTable, now: float) -> None:
        self._settled_at, self._has_settled = now + _SETTLING_S, False
        self._neighbours, self._destinations = neighbours, neighbours.destinations
        self._tablet_columns = slice(self._destinations.tablet_count)
        self._routes, self._node_ids, self._costs = _NO_ROUTE[:0], list[int](), b""
        self._assign_rows()

    def get_memory_bytes(self) -> int:
        return self._routes.nbytes + _INDEX_BYTES * len(self._routes)

    def get_cost(self, destination: int) -> int:
        row = self._find_row(destination)
        return UNREACHABLE if row is None else self._costs[row]

    def get_next_hop(self, destination: int) -> int:
        row = self._find_row(destination)
        return NO_NODE if row is None else int(self._routes["next_hop"][row])

    def get_advance_time(self, destination: int) -> float:
        """Return when the sequence number of `destination` last advanced, as it does if alive."""
        row = self._find_row(destination)
        return -np.inf if row is None else float(self._routes["advanced_at"][row])

    def get_newest_sequence(self, destination: int, default: int) -> int:
        row = self._find_row(destination)
        if row is None or self._routes["advanced_at"][row] == -np.inf:
            return default
        return int(self._routes["newest_sequence"][row])

    def get_loss_time(self, destination: int) -> float:
        """Return since when a near `destination` has had no route; -inf if it has, or is far."""
        row = self._find_row(destination)
        return -np.inf if row is None else float(self._routes["lost_at"][row])

    def has_lost_routes(self) -> bool:
        return bool((self._routes["lost_at"] > -np.inf).any())

    def is_changing(self) -> bool:
        """Return whether a cost differs from the one that was last advertised."""
        return bool(self._find_changes().any())

    def can_gain_tablet_route(self, neighbour: int) -> bool:
        entry = self._neighbours.entries.get(neighbour)
        return entry is not None and any(
            entry.costs[column] < UNREACHABLE == self._costs[column]
            for column in range(self._destinations.tablet_count)
        )

    def update_routes(self, now: float) -> bool:
        """Return whether a route in the inner scope was gained or lost."""
        self._assign_rows()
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
        if not is_changed.any():
            return False
        is_changed &= self._find_inner_scope()
        routes["repeat_count"][is_changed] = _REPEAT_COUNT
        routes["lost_at"][is_changed] = now
        routes["lost_at"][costs < UNREACHABLE] = -np.inf
        return bool(is_changed.any())

    def pop_changes(self, count: int, space: int) -> bytes:
        """Encode up to `count` routes: those to the tablets, then any lately gained or lost."""
        repeat_counts = self._routes["repeat_count"]
        ranks = repeat_counts.copy()
        ranks[self._tablet_columns] += _REPEAT_COUNT + 1
        due = np.flatnonzero(ranks * self._list_known())
        data, chosen = self._fit_routes(due[np.argsort(-ranks[due], kind="stable")][:count], space)
        repeat_counts[chosen] = np.maximum(0, repeat_counts[chosen] - 1)
        return data

    def pop_routes(self, space: int) -> tuple[bytes, RouteCoverage]:
        """Encode the routes that fit in `space` bytes: changed and near ones most often."""
        routes, is_changed = self._routes, self._find_changes()
        priorities = routes["priority"]
        priorities += np.sqrt(HOP_COST / routes["cost"]) + _CHANGE_PRIORITY * is_changed
        priorities[self._tablet_columns] = np.inf
        known = np.flatnonzero(self._list_known())
        ranked = known[np.argsort(-priorities[known], kind="stable")]
        data, chosen = self._fit_routes(ranked, space)
        # A changed route keeps some priority, since this beacon may be lost.
        priorities[chosen] = _CHANGE_PRIORITY / 2 * is_changed[chosen]
        routes["advertised_cost"][chosen] = routes["cost"][chosen]
        if not self._has_settled:
            return data, RouteCoverage.CHANGES
        return data, RouteCoverage.ALL if len(chosen) == len(known) else RouteCoverage.PART

    def _find_row(self, destination: int) -> int | None:
        row = self._destinations.columns.get(destination, len(self._node_ids))
        return row if row < len(self._node_ids) and self._node_ids[row] == destination else None

    def _assign_rows(self) -> None:
        """Follow the admissions and evictions since the last call."""
        node_ids = self._destinations.node_ids
        if node_ids != self._node_ids:
            added = _NO_ROUTE.repeat(len(node_ids) - len(self._routes))
            self._routes = routes = np.concatenate([self._routes, added], dtype=_ROUTE)
            routes[routes["destination"] != node_ids] = _NO_ROUTE
            routes["destination"], self._node_ids = node_ids, list(node_ids)
            self._costs = routes["cost"].astype(np.uint8).tobytes()

    def _find_inner_scope(self) -> NDArray[np.bool_]:
        routes, destinations = self._routes, self._destinations
        is_inner: NDArray[np.bool_] = (
            routes["last_cost"] <= _INNER_SCOPE_SHARE * destinations.horizon
        )
        is_inner[: destinations.permanent_count] = True
        for destination in destinations.requests.requested_at:
            if (row := self._find_row(destination)) is not None and self._costs[row] < UNREACHABLE:
                is_inner[row] = True
        return is_inner

    def _list_known(self) -> NDArray[np.bool_]:
        """Right after a restart, neighbours may keep the routes that this node has yet to learn."""
        routes = self._routes
        is_known: NDArray[np.bool_] = (routes["cost"] < UNREACHABLE) | (routes["lost_at"] > -np.inf)
        is_known[: self._destinations.permanent_count] |= self._has_settled
        return is_known

    def _fit_routes(self, ranked: NDArray[np.intp], space: int) -> tuple[bytes, NDArray[np.intp]]:
        """Encode the first rows of `ranked` in at most `space` bytes, and return those rows too."""
        rows = ranked[: space // beacons.ROUTE_BYTES]
        while len(data := self._encode_routes(rows)) > space:
            rows = rows[: -max(1, (len(data) - space) // (2 * beacons.ROUTE_BYTES))]
        return data, rows

    def _encode_routes(self, rows: NDArray[np.intp]) -> bytes:
        routes = self._routes[rows]
        is_withdrawn = routes["cost"] == UNREACHABLE
        sequences = np.where(is_withdrawn, routes["newest_sequence"], routes["sequence"])
        columns = routes["destination"].tolist(), sequences.tolist(), routes["cost"].tolist()
        return beacons.encode_routes(sorted(zip(*columns, strict=True)))

    def _select_routes(self, now: float, entries: list[NeighbourEntry]) -> None:
        routes, tablet_count = self._routes, self._destinations.tablet_count
        lowest = routes["lowest_cost"]
        peers, link_costs = np.array([(e.node_id, e.link_cost) for e in entries], np.int16).T
        advertised = stack_rows([entry.costs for entry in entries])
        sequences = stack_rows([entry.sequences for entry in entries])
        offers = advertised + link_costs[:, None]
        advances = sequences - routes["sequence"] & SEQUENCE_MASK
        is_feasible = np.where(advances == 0, advertised < lowest, advances <= MAX_SEQUENCE_ADVANCE)
        is_current = peers[:, None] == routes["next_hop"]
        is_feasible |= is_current | (advertised == 0) | (lowest == UNREACHABLE)
        self._record_advances(now, sequences, offers < UNREACHABLE)
        grace_shares = (now - routes["advanced_at"]) / self._compute_graces_s()
        is_recent = grace_shares < 1
        is_withdrawn = (advertised == UNREACHABLE) & (sequences == routes["newest_sequence"])
        is_void = is_withdrawn.any(axis=0) & (grace_shares >= _WITHDRAWN_GRACE_SHARE)
        is_void |= ~is_recent & (routes["cost"] == UNREACHABLE)
        is_void[tablet_count:] |= grace_shares[tablet_count:] > _MAX_GRACE_SHARE
        self._remove_offers(is_void & (advertised < UNREACHABLE).any(axis=0))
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

    def _remove_offers(self, is_void: NDArray[np.bool_]) -> None:
        """A neighbour's withdrawal may never arrive, and its offer would later count as new."""
        for column in np.flatnonzero(is_void).tolist():
            for entry in self._neighbours.entries.values():
                if entry.costs[column]:
                    entry.costs[column] = UNREACHABLE

    def _compute_graces_s(self) -> NDArray[np.float64]:
        routes, tablets = self._routes, self._tablet_columns
        graces_s: NDArray[np.float64] = _GRACE_S + _GRACE_PER_HOP_S / HOP_COST * routes["last_cost"]
        graces_s[tablets] *= _TABLET_GRACE_SHARE
        graces_s = np.minimum(graces_s, 2 * _GRACE_S)
        measured_s = _TABLET_GRACE_INTERVAL_COUNT * routes["advance_interval_s"][tablets]
        graces_s[tablets] = measured_s.clip(graces_s[tablets], _MAX_TABLET_GRACE_S)
        return graces_s

    def _record_advances(
        self, now: float, sequences: NDArray[np.uint8], is_offered: NDArray[np.bool_]
    ) -> None:
        routes = self._routes
        advances = (sequences - routes["newest_sequence"] & SEQUENCE_MASK) * is_offered
        is_lost = routes["advanced_at"] < now - _SEQUENCE_EXPIRY_S
        advances = (advances * ((advances <= MAX_SEQUENCE_ADVANCE) | is_lost)).max(axis=0)
        routes["newest_sequence"] = routes["newest_sequence"] + advances & SEQUENCE_MASK
        for row in np.flatnonzero((advances * ~is_lost)[self._tablet_columns]):
            error_s = now - routes["advanced_at"][row] - routes["advance_interval_s"][row]
            routes["advance_interval_s"][row] += _INTERVAL_GAIN * error_s
        is_first = (routes["advanced_at"] == -np.inf) & is_offered.any(axis=0)
        routes["advanced_at"][is_first | (advances > 0)] = now

    def _find_changes(self) -> NDArray[np.bool_]:
        costs, advertised = self._routes["cost"], self._routes["advertised_cost"]
        limits = np.maximum(_SIGNIFICANT_CHANGE, _SIGNIFICANT_SHARE * np.minimum(costs, advertised))
        is_changed: NDArray[np.bool_] = np.abs(costs - advertised) >= limits
        is_changed &= self._list_known()
        return is_changed
