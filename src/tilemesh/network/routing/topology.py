"""The planned graph of stations, and hop counts over it.

The plan only nominates links. Whether one works is learned from frames, and reaches this module
as a list of failed edges. The tablet is never an intermediate hop.
"""

import bisect
import functools
from collections.abc import Iterator
from typing import Final

import msgspec

from tilemesh.network.packets import Edge
from tilemesh.protocol.mission import TABLET_ID, MissionPlan

UNREACHABLE: Final = 255

_CACHE_ENTRY_BYTES: Final = 180
_EDGE_BYTES: Final = 70


def iterate_bits(mask: int) -> Iterator[int]:
    while mask:
        lowest = mask & -mask
        yield lowest.bit_length() - 1
        mask ^= lowest


@functools.lru_cache(maxsize=1)
def _compute_adjacency(plan: MissionPlan) -> tuple[int, ...]:
    """Return, for each station, the bit mask of the stations in its planned range."""
    masks = [0] * len(plan.stations)
    for first, station in enumerate(plan.stations):
        for second, other in enumerate(plan.stations[:first]):
            if plan.compute_radio_distance(station.position, other.position) <= plan.radio.range_m:
                masks[first] |= 1 << second
                masks[second] |= 1 << first
    return tuple(masks)


class Topology:
    def __init__(self, plan: MissionPlan, cache_limit_bytes: int) -> None:
        self.adjacency = _compute_adjacency(msgspec.structs.replace(plan, key=b""))
        self.landed_mask = 0
        self._stations = plan.stations
        self._next_landing_s = -float("inf")
        self._cache: dict[tuple[int, tuple[Edge, ...]], bytes] = {}
        self._cache_bytes = 0
        self._cache_limit_bytes = cache_limit_bytes

    def get_memory_bytes(self) -> int:
        """Return the size of the adjacency masks plus the limit of the hop count cache."""
        count = len(self.adjacency)
        return count * (40 + count // 8) + self._cache_limit_bytes

    def update_landings(self, now: float) -> None:
        if now < self._next_landing_s:
            return
        times = sorted(station.landing_s for station in self._stations)
        index = bisect.bisect_right(times, now)
        self._next_landing_s = times[index] if index < len(times) else float("inf")
        self.landed_mask = sum(
            1 << node_id
            for node_id, station in enumerate(self._stations)
            if station.landing_s <= now or node_id == TABLET_ID
        )
        self._clear_cache()

    def get_hop_counts(self, target: int, failures: tuple[Edge, ...] = ()) -> bytes:
        """Return each landed station's hop count to `target`, avoiding the edges `failures`."""
        hop_counts = self._cache.get((target, failures))
        if hop_counts is None:
            hop_counts = self._search_graph(target, failures)
            entry_bytes = _CACHE_ENTRY_BYTES + len(hop_counts) + _EDGE_BYTES * len(failures)
            if self._cache_bytes + entry_bytes > self._cache_limit_bytes:
                self._clear_cache()
            self._cache[target, failures] = hop_counts
            self._cache_bytes += entry_bytes
        return hop_counts

    def _clear_cache(self) -> None:
        self._cache.clear()
        self._cache_bytes = 0

    def _search_graph(self, target: int, failures: tuple[Edge, ...]) -> bytes:
        adjacency = list(self.adjacency)
        for first, second in failures:
            adjacency[first] &= ~(1 << second)
            adjacency[second] &= ~(1 << first)
        if target != TABLET_ID:
            adjacency[TABLET_ID] = 0
        hop_counts = bytearray([UNREACHABLE]) * len(adjacency)
        unvisited = self.landed_mask
        frontier, depth = 1 << target & unvisited, 0
        while frontier and depth < UNREACHABLE:
            unvisited &= ~frontier
            reached = 0
            for node_id in iterate_bits(frontier):
                hop_counts[node_id] = depth
                reached |= adjacency[node_id]
            frontier, depth = reached & unvisited, depth + 1
        return bytes(hop_counts)
