"""Tells the scouts near the operator's region to write its appearance at once.

The tablet sends the region to the nearest relays, which broadcast it. It is advisory, and expires.
"""

import math
from collections.abc import Collection, Iterable
from typing import Final

from tilemesh.network.mesh import Relay
from tilemesh.protocol.geometry import TileGrid
from tilemesh.protocol.messages import Message, Unsigned
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.sharding.placement import estimate_distance

ANNOUNCEMENT_INTERVAL_S: Final = 3.0
REGION_LIFETIME_S: Final = 20.0
_RELAY_COUNT: Final = 3


class PriorityRegion(Message, frozen=True, tag=30):
    """The box of tiles between two corners."""

    first_tile: Unsigned
    last_tile: Unsigned

    def contains_tile(self, grid: TileGrid, tile: int) -> bool:
        indices = map(grid.get_tile_index, (self.first_tile, tile, self.last_tile))
        return all(low <= index <= high for low, index, high in zip(*indices, strict=True))


def enclose_tiles(grid: TileGrid, tiles: Collection[int]) -> PriorityRegion:
    axes = list(zip(*map(grid.get_tile_index, tiles), strict=True))
    return PriorityRegion(grid.get_tile_id(*map(min, axes)), grid.get_tile_id(*map(max, axes)))


def select_relays(plan: MissionPlan, relays: Iterable[Relay], region: PriorityRegion) -> list[int]:
    first, last = map(plan.grid.get_tile_center, (region.first_tile, region.last_tile))
    x, y, z = ((low + high) / 2 for low, high in zip(first, last, strict=True))
    reachable = [relay for relay in relays if relay.cost < math.inf]
    reachable.sort(key=lambda relay: estimate_distance(plan, relay.position, (x, y, z)))
    return [relay.node_id for relay in reachable[:_RELAY_COUNT]]
