"""The compact form of a tile's buffered samples, for those that must wait.

Every patch, count and vote is kept. Positions and colours are rounded to well below the steps of a
delta, and rounding them again changes nothing.
"""

from typing import Final, NamedTuple

from tilemesh.kernels import compile_inline_kernel, compile_kernel
from tilemesh.model.field.cell_sets import (
    CellSet,
)
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.field.observation_times import UNTIMED
from tilemesh.model.field.tile_state import TICK_DTYPE, Ticks
from tilemesh.model.kernel import ChargeOperations, Records, as_int
from tilemesh.model.sampling.frame_sampling import SAMPLE_DTYPE
from tilemesh.model.sampling.packing import pack_records, unpack_records
from tilemesh.model.sampling.tile_samples import TileSamples

_POSITION_STEP: Final = 8
_LUMA_STEP: Final = 8
_CHROMA_STEP: Final = 4
_TICK_STEP: Final = 4
_OBJECT_BYTES: Final = 290


class PackedSamples(NamedTuple):
    data: bytes
    sample_count: int
    retracted_patches: Records
    retraction_tick: int
    thin_cells: CellSet
    retraction_ticks: Ticks | None
    crossings: bytes

    @property
    def nbytes(self) -> int:
        tick_bytes = 0 if self.retraction_ticks is None else self.retraction_ticks.nbytes
        retraction_bytes = self.retracted_patches.nbytes + tick_bytes + len(self.crossings)
        return len(self.data) + retraction_bytes + _OBJECT_BYTES


@compile_inline_kernel
def _round_value(value: int, step: int) -> int:
    return value // step * step + step // 2


@compile_kernel
def _round_patches(patches: Records) -> Records:
    result = patches.copy()
    for patch in result:
        patch.distance = _round_value(as_int(patch.distance), _POSITION_STEP)
        patch.u = _round_value(as_int(patch.u), _POSITION_STEP)
        patch.v = _round_value(as_int(patch.v), _POSITION_STEP)
        patch.luma = _round_value(as_int(patch.luma), _LUMA_STEP)
        patch.orange = _round_value(as_int(patch.orange), _CHROMA_STEP)
        patch.green = _round_value(as_int(patch.green), _CHROMA_STEP)
        patch.tick -= (patch.tick - UNTIMED) % _TICK_STEP
    return result


def pack_samples(samples: TileSamples, charge_operations: ChargeOperations) -> PackedSamples:
    data = pack_records(samples.free_cells, _round_patches(samples.patches), charge_operations)
    return PackedSamples(
        data,
        samples.sample_count,
        samples.retracted_patches,
        samples.retraction_tick,
        samples.thin_cells,
        samples.retraction_ticks,
        samples.crossings,
    )


def unpack_samples(packed: PackedSamples, charge_operations: ChargeOperations) -> TileSamples:
    cells, patches = unpack_records(
        packed.data, CELL_COUNT, TICK_DTYPE, SAMPLE_DTYPE, charge_operations
    )
    return TileSamples(patches, cells, *packed[1:])
