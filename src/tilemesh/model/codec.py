"""Temporary zlib codec; the context model replaces it."""

import zlib

import numpy as np

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.layout import CELL_COUNT, MAX_SITES, ROW_COUNT
from tilemesh.model.site_codes import CODE_MAXIMUMS, CODE_MINIMUMS, COLUMN_COUNT, SiteCodes


def encode_codes(content: SiteCodes) -> bytes:
    codes = content.to_dense()
    rows = codes[codes[:, 0] != 0, 1:]
    return zlib.compress(content.cells.tobytes() + codes[:, 0].tobytes() + rows.T.tobytes(), 6, -15)


def decode_codes(data: bytes) -> SiteCodes:
    try:
        raw = zlib.decompressobj(-15).decompress(data, CELL_COUNT + ROW_COUNT + 9 * MAX_SITES)
        codes = np.zeros((ROW_COUNT, COLUMN_COUNT), np.int8)
        codes[:, 0] = np.frombuffer(raw, np.int8, ROW_COUNT, CELL_COUNT)
        rows = np.frombuffer(raw, np.int8, offset=CELL_COUNT + ROW_COUNT)
        codes[codes[:, 0] != 0, 1:] = rows.reshape(9, np.count_nonzero(codes[:, 0])).T
    except (zlib.error, ValueError) as error:
        raise MalformedDataError(str(error)) from error
    if (codes < CODE_MINIMUMS).any() or (codes > CODE_MAXIMUMS).any() or codes[-1].any():
        raise MalformedDataError("code out of range")
    return SiteCodes.from_dense(codes, np.frombuffer(raw, np.uint8, CELL_COUNT))
