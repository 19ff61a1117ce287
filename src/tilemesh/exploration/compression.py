"""Deflates the short payloads of gossip."""

import zlib
from typing import Final

_MAX_INFLATED_BYTES: Final = 512
_WINDOW_BITS: Final = -9
"""The smallest window, and no header."""


def deflate(data: bytes) -> bytes:
    compressor = zlib.compressobj(wbits=_WINDOW_BITS, memLevel=1)
    return data and compressor.compress(data) + compressor.flush()


def inflate(data: bytes) -> bytes:
    """Raises `zlib.error` for malformed `data`."""
    return zlib.decompressobj(_WINDOW_BITS).decompress(data, _MAX_INFLATED_BYTES)
