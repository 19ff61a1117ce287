"""The unsaved samples that a joined scout keeps in memory while it restarts for its own logs."""

from typing import Self

import msgspec
import numpy as np

from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.field.tile_state import TICK_DTYPE
from tilemesh.model.sampling.mapped_tile import PATCH_DTYPE
from tilemesh.model.sampling.packed_samples import PackedSamples


class RetainedTile(msgspec.Struct, frozen=True, array_like=True):
    """The fields of a `PendingTile` that outlast a restart, and of its `PackedSamples`."""

    tile: int
    first_seen_s: float
    uncertainty_m: float
    data: bytes
    sample_count: int
    retracted_patches: bytes
    retraction_tick: int
    thin_cells: bytes
    retraction_ticks: bytes | None
    crossings: bytes

    @classmethod
    def from_samples(
        cls, tile: int, first_seen_s: float, uncertainty_m: float, samples: PackedSamples
    ) -> Self:
        ticks = samples.retraction_ticks
        return cls(
            tile,
            float(first_seen_s),
            float(uncertainty_m),
            samples.data,
            int(samples.sample_count),
            samples.retracted_patches.tobytes(),
            int(samples.retraction_tick),
            samples.thin_cells.to_bytes(CELL_COUNT // 8, "little"),
            None if ticks is None else ticks.tobytes(),
            samples.crossings,
        )

    def to_samples(self) -> PackedSamples:
        ticks = self.retraction_ticks
        return PackedSamples(
            self.data,
            self.sample_count,
            np.frombuffer(self.retracted_patches, PATCH_DTYPE).copy(),
            self.retraction_tick,
            int.from_bytes(self.thin_cells, "little"),
            None if ticks is None else np.frombuffer(ticks, TICK_DTYPE).copy(),
            self.crossings,
        )
