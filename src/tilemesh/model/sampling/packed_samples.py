"""The compact form of a tile's buffered samples, for those that must wait.

Every patch, count and vote is kept. Positions and colours are rounded to well below the steps of a
delta, and rounding them again changes nothing.
"""

from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.field.observation_times import UNTIMED
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.sampling.frame_sampling import SAMPLE_DTYPE
from tilemesh.model.sampling.packing import pack_records, unpack_records
from tilemesh.model.sampling.tile_samples import TileSamples

_ROUNDING_STEPS: Final = {"distance": 8, "u": 8, "v": 8, "luma": 8, "orange": 4, "green": 4}
_TICK_STEP: Final = 4
_OBJECT_BYTES: Final = 240


class PackedSamples(NamedTuple):
    data: bytes
    sample_count: int
    retracted_patches: Records
    retraction_tick: int

    @property
    def nbytes(self) -> int:
        return len(self.data) + self.retracted_patches.nbytes + _OBJECT_BYTES


def pack_samples(samples: TileSamples, charge_operations: ChargeOperations) -> PackedSamples:
    patches = samples.patches.copy()
    for name, step in _ROUNDING_STEPS.items():
        patches[name] = patches[name] // step * step + step // 2
    patches["tick"] -= (patches["tick"] - UNTIMED) % _TICK_STEP
    data = pack_records(samples.free_cells, patches, charge_operations)
    retraction = samples.retracted_patches, samples.retraction_tick
    return PackedSamples(data, samples.sample_count, *retraction)


def unpack_samples(packed: PackedSamples, charge_operations: ChargeOperations) -> TileSamples:
    cells, patches = unpack_records(packed.data, 2 * CELL_COUNT, SAMPLE_DTYPE, charge_operations)
    return TileSamples(patches, cells.view(np.uint16).copy(), *packed[1:])
