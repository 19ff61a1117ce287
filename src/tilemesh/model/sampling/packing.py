"""Deflates an array of cells and the records of a tile's patches, byte column by byte column."""

import zlib
from typing import Any, Final

import numpy as np
from numpy.typing import DTypeLike

from tilemesh.model.kernel import Bytes, ChargeOperations, Records

_PACK_OPERATIONS: Final = 30
_UNPACK_OPERATIONS: Final = 6
"""Both per unpacked byte."""
_WINDOW_BITS: Final = -10
_COUNT_BYTES: Final = 2


def pack_records(cells: Records, patches: Records, charge_operations: ChargeOperations) -> bytes:
    """Unpacking returns `patches` in the order of their first field, which is a key."""
    key = (patches.dtype.names or ())[0]
    charge_operations(_PACK_OPERATIONS * (cells.nbytes + patches.nbytes))
    patches = patches.take(patches[key].argsort(kind="stable"))
    keys = patches[key]
    keys[1:] = keys[1:] - keys[:-1]
    compressor = zlib.compressobj(1, wbits=_WINDOW_BITS, memLevel=4)
    data = compressor.compress(_split_planes(cells) + _split_planes(patches)) + compressor.flush()
    return len(patches).to_bytes(_COUNT_BYTES) + data


def unpack_records(
    data: bytes,
    cell_count: int,
    cell_dtype: DTypeLike,
    dtype: np.dtype[Any],
    charge_operations: ChargeOperations,
) -> tuple[Records, Records]:
    cell_bytes = cell_count * np.dtype(cell_dtype).itemsize
    size_bytes = cell_bytes + int.from_bytes(data[:_COUNT_BYTES]) * dtype.itemsize
    charge_operations(_UNPACK_OPERATIONS * size_bytes)
    # Without the size, zlib's output grows by 64 kB once it exceeds 16 kB.
    array = np.frombuffer(
        zlib.decompress(data[_COUNT_BYTES:], _WINDOW_BITS, size_bytes + 1), np.uint8
    )
    patches = _join_planes(array[cell_bytes:], dtype)
    keys = patches[(dtype.names or ())[0]]
    np.add.accumulate(keys, out=keys)  # `cumsum` leaves a string per call in the type cache.
    return _join_planes(array[:cell_bytes], np.dtype(cell_dtype)), patches


def _split_planes(array: Records) -> bytes:
    return array.view(np.uint8).reshape(-1, array.itemsize).T.tobytes()


def _join_planes(planes: Bytes, dtype: np.dtype[Any]) -> Records:
    array = np.empty(len(planes) // dtype.itemsize, dtype)
    array.view(np.uint8)[:] = planes.reshape(dtype.itemsize, -1).T.ravel()
    return array
