"""Quantized field values: the content of a view or of a delta.

Kernels work on dense (row, column) int8 arrays. A site is present if its mask is not zero; every
column of an absent site, and the detail of an absent patch, is zero.
"""

from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import CELL_COUNT, ROW_COUNT, SITE_COUNT
from tilemesh.model.kernel import Bytes, Codes, Integers, as_int

MASK: Final = 0
"""Column: bit `patch` is set for each observed patch."""
FULL_MASK: Final = 15
CONFIDENCE: Final = 1
"""Column: an index into `CONFIDENCE_WEIGHTS`."""
DISTANCE: Final = 2
DETAIL: Final = 3
"""First of four columns: each patch's distance relative to the site's. A delta's detail adds
to that of its base."""
COLOR: Final = 7
"""First of three columns: luma minus 128, orange and green."""
COLUMN_COUNT: Final = 10

CONFIDENCE_WEIGHTS: Final = np.array([1, 4, 16], np.int64)
"""The weight of each of a delta's patches. The last value caps it."""
BASE_WEIGHT: Final = 2
"""The weight that a view reports for each distance that it holds."""
CODE_MINIMUMS: Final = np.array([0, 0, -31, -7, -7, -7, -7, -15, -15, -15], np.int64)
CODE_MAXIMUMS: Final = np.array([15, 2, 31, 7, 7, 7, 7, 15, 15, 15], np.int64)

DELTA_KIND: Final = 3
"""A *kind* of content is a `Quality` or this."""
KIND_COUNT: Final = 4
DISTANCE_STEPS: Final = np.array([0, 48, 24, 24], np.int64)
"""Quantizer steps by kind; 0 if the kind omits the column."""
DETAIL_STEPS: Final = np.array([0, 80, 32, 48], np.int64)
COLOR_STEPS: Final = np.array([0, 0, 12, 12], np.int64)
QUANTIZER_STEPS: Final = np.column_stack(
    [[1, 1, 1, 1], [0, 0, 0, 1], DISTANCE_STEPS, *[DETAIL_STEPS] * 4, *[COLOR_STEPS] * 3]
)
"""(kind, column)"""

_ROW_DTYPE: Final = np.dtype([("site", ">u2"), ("columns", "i1", COLUMN_COUNT)])
_ROW_BYTES: Final = _ROW_DTYPE.itemsize


@dataclass(frozen=True, slots=True)
class SiteCodes:
    """The sparse, immutable form of dense codes and cell states."""

    data: bytes
    """One byte per cell, then per site its index (two bytes, big-endian) and its columns."""

    @staticmethod
    def from_dense(codes: Codes, cells: Bytes) -> "SiteCodes":
        return SiteCodes(gather_rows(codes, cells).tobytes())

    @property
    def array(self) -> Bytes:
        return np.frombuffer(self.data, np.uint8)

    @property
    def cells(self) -> Bytes:
        """The CELL_* state of each cell. A cell that holds a site is occupied."""
        return self.array[:CELL_COUNT]

    @property
    def site_count(self) -> int:
        return (len(self.data) - CELL_COUNT) // _ROW_BYTES

    @property
    def sites(self) -> Integers:
        """The indices of the sites, in ascending order."""
        return self.array[CELL_COUNT:].view(_ROW_DTYPE)["site"].astype(np.int64)

    def select_rows(self, sites: Integers) -> Codes:
        """Return `to_dense()[sites]` for ascending `sites`, without the dense array."""
        return _select_rows(self.array, sites)

    def to_dense(self) -> Codes:
        codes = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8)
        scatter_rows(self.array, codes)
        return codes


BLANK_CODES: Final = SiteCodes(bytes(CELL_COUNT))


@compile_kernel
def gather_rows(codes: Codes, cells: Bytes) -> Bytes:
    """Return the content of `SiteCodes.data`."""
    site_count = 0
    for site in range(SITE_COUNT):
        site_count += codes[site, MASK] != 0
    data = np.empty(CELL_COUNT + site_count * _ROW_BYTES, np.uint8)
    for cell in range(CELL_COUNT):
        data[cell] = cells[cell]
    start = CELL_COUNT
    for site in range(SITE_COUNT):
        if codes[site, MASK] != 0:
            data[start], data[start + 1] = site >> 8, site & 255
            for column in range(COLUMN_COUNT):
                data[start + 2 + column] = codes[site, column]
            start += _ROW_BYTES
    return data


@compile_kernel
def scatter_rows(data: Bytes, codes: Codes) -> None:
    """Write the sites of `SiteCodes.data` to the blank array `codes`."""
    for start in range(CELL_COUNT, len(data), _ROW_BYTES):
        site = as_int(data[start]) << 8 | data[start + 1]
        for column in range(COLUMN_COUNT):
            codes[site, column] = data[start + 2 + column]


@compile_kernel
def _select_rows(data: Bytes, sites: Integers) -> Codes:
    rows, index = np.zeros((len(sites), COLUMN_COUNT), np.int8), 0
    for start in range(CELL_COUNT, len(data), _ROW_BYTES):
        site = as_int(data[start]) << 8 | data[start + 1]
        while index < len(sites) and sites[index] < site:
            index += 1
        if index < len(sites) and sites[index] == site:
            for column in range(COLUMN_COUNT):
                rows[index, column] = data[start + 2 + column]
    return rows


@compile_kernel
def dequantize_patch(codes: Codes, kind: int, site: int, patch: int) -> int:
    """Return the sum of both levels at one patch of a view."""
    coarse = codes[site, DISTANCE] * DISTANCE_STEPS[kind]
    return int(coarse + codes[site, DETAIL + patch] * DETAIL_STEPS[kind])
