"""Deflates an array of cells and the records of a tile's patches, byte column by byte column."""

import zlib
from typing import Any, Final

import numpy as np

from tilemesh.model.kernel import Bytes, ChargeOperations, Records

_PACK_OPERATIONS: Final = 30
_UNPACK_OPERATIONS: Final = 6
"""Both per unpacked byte."""
_WINDOW_BITS: Final = -10


def pack_records(cells: Records, patches: Records, charge_operations: ChargeOperations) -> bytes:
    """Unpacking returns `patches` in the order of their first field, which is a key."""
    key = (patches.dtype.names or ())[0]
    charge_operations(_PACK_OPERATIONS * (cells.nbytes + patches.nbytes))
    patches = patches.take(patches[key].argsort(kind="stable"))
    keys = patches[key]
    keys[1:] = keys[1:] - keys[:-1]
    planes = patches.view(np.uint8).reshape(-1, patches.itemsize).T
    compressor = zlib.compressobj(1, wbits=_WINDOW_BITS, memLevel=4)
    return compressor.compress(cells.tobytes() + planes.tobytes()) + compressor.flush()


def unpack_records(
    data: bytes, cell_bytes: int, dtype: np.dtype[Any], charge_operations: ChargeOperations
) -> tuple[Bytes, Records]:
    array = np.frombuffer(zlib.decompress(data, _WINDOW_BITS), np.uint8)
    charge_operations(_UNPACK_OPERATIONS * len(array))
    patches = np.empty((len(array) - cell_bytes) // dtype.itemsize, dtype)
    patches.view(np.uint8)[:] = array[cell_bytes:].reshape(dtype.itemsize, -1).T.ravel()
    keys = patches[(dtype.names or ())[0]]
    np.add.accumulate(keys, out=keys)  # `cumsum` leaves a string per call in the type cache.
    return array[:cell_bytes], patches
