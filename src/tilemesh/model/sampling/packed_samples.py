"""The compact form of a tile's buffered samples, for those that must wait.

Every patch, count and vote is kept. Positions and colours are rounded to well below the steps of a
delta, and rounding them again changes nothing.
"""

import zlib
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.sampling.frame_sampling import SAMPLE_DTYPE
from tilemesh.model.sampling.tile_samples import TileSamples

_PACK_OPERATIONS: Final = 30
_UNPACK_OPERATIONS: Final = 6
"""Both per byte of the unpacked samples."""
_ROUNDING_STEPS: Final = {"distance": 8, "u": 8, "v": 8, "luma": 8, "orange": 4, "green": 4}
_WINDOW_BITS: Final = -10
_OBJECT_BYTES: Final = 240


class PackedSamples(NamedTuple):
    data: bytes
    """Deflated: the free cells, then the first byte of every patch, the second, and so on."""
    sample_count: int
    retracted_patches: Records

    @property
    def nbytes(self) -> int:
        return len(self.data) + self.retracted_patches.nbytes + _OBJECT_BYTES


def pack_samples(samples: TileSamples, charge_operations: ChargeOperations) -> PackedSamples:
    charge_operations(_PACK_OPERATIONS * samples.nbytes)
    patches = samples.patches[np.argsort(samples.patches["key"])]
    patches["key"][1:] = np.diff(patches["key"])
    for name, step in _ROUNDING_STEPS.items():
        patches[name] = patches[name] // step * step + step // 2
    planes = patches.view(np.uint8).reshape(-1, SAMPLE_DTYPE.itemsize).T
    compressor = zlib.compressobj(1, wbits=_WINDOW_BITS, memLevel=4)
    data = compressor.compress(samples.free_cells.tobytes() + planes.tobytes())
    return PackedSamples(data + compressor.flush(), samples.sample_count, samples.retracted_patches)


def unpack_samples(packed: PackedSamples, charge_operations: ChargeOperations) -> TileSamples:
    samples = TileSamples(
        sample_count=packed.sample_count, retracted_patches=packed.retracted_patches
    )
    data = np.frombuffer(zlib.decompress(packed.data, _WINDOW_BITS), np.uint8)
    cell_bytes, planes = np.split(data, [samples.free_cells.nbytes])
    samples.free_cells[:] = cell_bytes.view(samples.free_cells.dtype)
    samples.patches = np.empty(len(planes) // SAMPLE_DTYPE.itemsize, SAMPLE_DTYPE)
    samples.patches.view(np.uint8)[:] = planes.reshape(SAMPLE_DTYPE.itemsize, -1).T.ravel()
    samples.patches["key"] = np.cumsum(samples.patches["key"])
    charge_operations(_UNPACK_OPERATIONS * samples.nbytes)
    return samples
