"""The parameters of voxel streaming. journal/measurement/decisions/alternatives.md has the
measurements behind them."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

Positive = Annotated[float, Meta(gt=0)]
Count = Annotated[int, Meta(ge=1)]


class VoxelSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    tile_voxels: Literal[12, 16, 20, 24] = 16
    """Voxels along a tile's horizontal edge: 16 gives 0.25 m."""
    min_hits: Count = 2
    """A voxel with fewer hits is sent only where that is cheaper than omitting it."""
    optional_ratio: Positive = 2.0
    """The same holds for a voxel whose neighbour has this many times its hits."""
    noise_ratio: Positive = 8.0
    """A voxel whose neighbour has this many times its hits is never sent."""
    settle_s: Positive = 2.0
    """A tile is sent once it has not grown for this long..."""
    max_wait_s: Positive = 5.0
    """...or at this age..."""
    delay_m2_s: Positive = 10.0
    """...but not before this divided by its weighted new area."""
    neighbor_weight: Positive = 0.3
    """The weight of a tile that another scout owns, seen from this scout's area."""
    transit_weight: Positive = 0.001
    """The weight of a tile that was seen only in transit or by a hotspot scout."""
    message_bytes: Annotated[int, Meta(ge=1, le=4000)] = 600
    window: Count = 2
    """Unacknowledged messages with a scout's own tiles."""
    color_delay_s: float = 60.0
    """Colour is sent from this long after the end of the scout's first sweep."""

    @property
    def voxel_shape(self) -> tuple[int, int, int]:
        return self.tile_voxels, self.tile_voxels, self.tile_voxels * 3 // 4
