"""The parameters of voxel streaming, as tuned for `field`.

journal/measurement/decisions/voxel-streaming-in-the-field.md has the measurements behind them.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

Positive = Annotated[float, Meta(gt=0)]
Count = Annotated[int, Meta(ge=1)]


class VoxelSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    tile_voxels: Literal[12, 16, 20, 24] = 16
    """Voxels along a tile's horizontal edge: 16 gives 0.25 m."""
    min_hits: Count = 1
    """A voxel with fewer hits is sent only where that is cheaper than omitting it."""
    optional_ratio: Positive = 4.0
    """The same holds for a voxel whose neighbour has this many times its hits."""
    noise_ratio: Positive = 16.0
    """A voxel whose neighbour has this many times its hits is never sent."""
    optional_octants: Annotated[int, Meta(ge=1, le=8)] = 4
    """A cell without hits may be sent as free once rays have crossed this many of its octants..."""
    required_octants: Annotated[int, Meta(ge=1, le=8)] = 7
    """...and must be at this many."""
    carving_votes: Count = 2
    """The tablet erases a cell's voxels after this many reports in a row that it is free."""
    outvoted_ratio: Positive = 99.0
    """The tablet hides a voxel whose neighbour has more than this many times its votes."""
    open_edge_voxels: Positive = 0.15
    """How far a voxel's quad extends from its centre where no voxel continues the surface."""
    settle_s: Positive = 4.0
    """A tile is sent once it has not grown for this long..."""
    max_wait_s: Positive = 20.0
    """...or at this age..."""
    delay_m2_s: Positive = 50.0
    """...but not before this divided by its weighted new area."""
    congestion_gain: Annotated[float, Meta(ge=0)] = 2.0
    """Scales how queues toward the tablet raise that delay, most for a redundant scout."""
    neighbor_weight: Positive = 0.3
    """On planned flights, the weight of a tile that another scout owns."""
    transit_weight: Positive = 0.001
    """The weight of a tile that was seen only in transit or by a hotspot scout."""
    message_bytes: Annotated[int, Meta(ge=1, le=4000)] = 600
    window: Count = 2
    """Unacknowledged messages with a scout's own tiles."""
    min_timeout_s: Positive = 15.0
    color_delay_s: Positive = 60.0
    """Colour is sent once the scout has sent no geometry of its own tiles for this long."""

    @property
    def voxel_shape(self) -> tuple[int, int, int]:
        return self.tile_voxels, self.tile_voxels, self.tile_voxels * 3 // 4
