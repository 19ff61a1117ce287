"""Codes a retraction as run lengths over its base's patches and then its base's free cells.

The section is a MessagePack array: a checksum, then the lengths of alternating kept and retracted
runs, without the last kept run. It can name nothing that the base does not hold.
"""

import zlib

import msgspec
import numpy as np

from tilemesh.model.codec.sections import decode_msgpack
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.kernel import Integers


def encode_retraction(keys: Integers, base_keys: Integers) -> bytes:
    """Code the subset `keys` of the ascending `base_keys`. No keys give no bytes."""
    if len(keys) == 0:
        return b""
    is_run_start = np.diff(np.isin(base_keys, keys), prepend=False, append=False)
    run_lengths = np.diff(np.flatnonzero(is_run_start), prepend=0)
    return msgspec.msgpack.encode([_compute_checksum(keys), *run_lengths.tolist()])


def decode_retraction(data: bytes, base_keys: Integers) -> Integers:
    run_lengths = decode_msgpack(data, list[int])[1:]
    if not run_lengths or min(run_lengths) < 0 or sum(run_lengths) > len(base_keys):
        raise MalformedDataError(f"retraction does not fit a base of {len(base_keys)} keys")
    keys = base_keys[np.flatnonzero(np.repeat(np.arange(len(run_lengths)) % 2, run_lengths))]
    if encode_retraction(keys, base_keys) != data:
        raise MalformedDataError("retraction checksum mismatch: wrong format or base")
    return keys


def _compute_checksum(keys: Integers) -> int:
    return zlib.crc32(keys.astype("<u2").tobytes()) & 0x7F
