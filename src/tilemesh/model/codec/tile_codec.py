"""Lossless coding of views and deltas, whole or given a reference that both sides hold.

The first byte is a checksum of the format version, the kind and the content, except that its top
bit selects fixed-width fields. The rest is the range coder's output. No output is longer than
`MAX_PAYLOAD_BYTES`, and decoding any input takes bounded time.
"""

import zlib
from typing import Final, NamedTuple

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.codec.contexts import (
    CONTENT_DTYPE,
    HISTORY_DTYPE,
    OUTSIDE,
    PADDED_CELLS,
    PADDED_COUNT,
)
from tilemesh.model.codec.range_coder import CODER_DTYPE, TRACE_DTYPE, finish_coding, start_coding
from tilemesh.model.codec.syntax import code_fixed_width, code_with_contexts
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.bit_budget import limit_precision
from tilemesh.model.field.layout import CELL_COUNT, SITE_COUNT
from tilemesh.model.field.site_codes import (
    BLANK_CODES,
    DELTA_KIND,
    SiteCodes,
    gather_rows,
    scatter_rows,
)
from tilemesh.model.kernel import Bytes, ChargeOperations, Record, Records
from tilemesh.protocol.geometry import CELL_UNKNOWN
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality

FORMAT_VERSION: Final = 2
NETWORK_NAMES: Final = ("whole view", "view difference", "full view", "delta")

_FIXED_WIDTH_FLAG: Final = 0x80
_SETUP_OPERATIONS: Final = 12 * SITE_COUNT
_WORKSPACE_DTYPE: Final = np.dtype(
    [("coder", CODER_DTYPE), ("history", HISTORY_DTYPE)]
    + [(name, CONTENT_DTYPE) for name in ("source", "reference", "tile")]
)
_NO_TRACE: Final = np.empty(0, TRACE_DTYPE)


class Content(NamedTuple):
    kind: int
    """A `Quality` or `DELTA_KIND`."""
    codes: SiteCodes


NO_REFERENCE: Final = Content(Quality.EVIDENCE, BLANK_CODES)


def select_network(kind: int, reference: Content) -> int:
    """Return an index into `NETWORK_NAMES`."""
    if kind == DELTA_KIND:
        return 3
    return 2 if kind == Quality.FULL else int(reference.codes != BLANK_CODES)


class Codec:
    def __init__(self, networks: Records, charge_operations: ChargeOperations) -> None:
        self._networks = networks
        self._charge_operations = charge_operations

    def encode(
        self, content: Content, reference: Content, max_bytes: int = MAX_PAYLOAD_BYTES
    ) -> bytes:
        """`max_bytes` must be at least what `count_fixed_width_bytes` returns."""
        body, _, _ = self._transcode(content, reference, None, False)
        header = _compute_checksum(content)
        if len(body) >= max_bytes:
            body, _, _ = self._transcode(content, reference, None, True)
            header |= _FIXED_WIDTH_FLAG
        return bytes([header]) + body

    def decode(self, data: bytes, kind: int, reference: Content) -> SiteCodes:
        if not 0 < len(data) <= MAX_PAYLOAD_BYTES:
            raise MalformedDataError(f"expected 1 to {MAX_PAYLOAD_BYTES} bytes, got {len(data)}")
        source, is_fixed_width = Content(kind, BLANK_CODES), data[0] >= _FIXED_WIDTH_FLAG
        body, codes, _ = self._transcode(source, reference, data[1:], is_fixed_width)
        if codes is None or body != data[1:]:
            raise MalformedDataError(f"{len(data)} bytes do not parse as one tile")
        if data[0] & ~_FIXED_WIDTH_FLAG != _compute_checksum(Content(kind, codes)):
            raise MalformedDataError("checksum mismatch: wrong format, quality or reference")
        return codes

    def trace_decisions(self, content: Content, reference: Content) -> Records:
        """Return the `TRACE_DTYPE` records of encoding `content`, for training."""
        trace = np.empty(1 << 17, TRACE_DTYPE)
        return trace[: self._transcode(content, reference, None, False, trace)[2]].copy()

    def _transcode(
        self,
        source: Content,
        reference: Content,
        body: bytes | None,
        is_fixed_width: bool,
        trace: Records = _NO_TRACE,
    ) -> tuple[bytes, SiteCodes | None, int]:
        """Return the coded bytes, the content (None if it is invalid) and the trace's length."""
        index = select_network(source.kind, reference)
        output, data, operation_count, trace_length = _transcode(
            np.zeros(1, _WORKSPACE_DTYPE),
            self._networks[index : index + 1],
            trace,
            (int(source.kind), source.codes.array),
            (int(reference.kind), reference.codes.array),
            np.frombuffer(body or b"", np.uint8),
            body is not None,
            is_fixed_width,
        )
        self._charge_operations(operation_count + _SETUP_OPERATIONS)
        return output.tobytes(), SiteCodes(data.tobytes()) if len(data) else None, trace_length


def _compute_checksum(content: Content) -> int:
    checksum = zlib.crc32(content.codes.data, FORMAT_VERSION << 8 | content.kind)
    return checksum & (_FIXED_WIDTH_FLAG - 1)


@compile_kernel
def _load_content(content: Record, kind: int, data: Bytes) -> None:
    """Fill a zeroed `CONTENT_DTYPE` record from `SiteCodes.data`, or leave it blank if empty."""
    content.kind = kind
    for padded_cell in range(PADDED_COUNT):
        content.cells[padded_cell] = OUTSIDE
    for cell in range(CELL_COUNT):
        content.cells[PADDED_CELLS[cell]] = data[cell] if len(data) else CELL_UNKNOWN
    scatter_rows(data, content.codes)


@compile_kernel
def _transcode(
    workspace: Records,
    networks: Records,
    trace: Records,
    source: tuple[int, Bytes],
    reference: tuple[int, Bytes],
    body: Bytes,
    is_decoding: bool,
    is_fixed_width: bool,
) -> tuple[Bytes, Bytes, int, int]:
    work = workspace[0]
    coder, tile = work.coder, work.tile
    _load_content(work.source, *source)
    _load_content(work.reference, *reference)
    _load_content(tile, source[0], source[1][:0])
    coder.is_decoding = is_decoding
    for position in range(len(body)):
        coder.buffer[position] = body[position]
    start_coding(coder)
    if is_fixed_width:
        is_valid = code_fixed_width(coder, work.source, tile)
    else:
        is_valid = code_with_contexts(
            coder, networks[0], trace, work.source, tile, work.reference, work.history
        )
    finish_coding(coder)
    is_valid &= not limit_precision(tile.codes, source[0])
    output = np.empty(min(coder.position, MAX_PAYLOAD_BYTES), np.uint8)
    for position in range(len(output)):
        output[position] = coder.buffer[position]
    cells = np.empty(CELL_COUNT, np.uint8)
    for cell in range(CELL_COUNT):
        cells[cell] = tile.cells[PADDED_CELLS[cell]]
    data = gather_rows(tile.codes, cells)
    return output, data[: len(data) * is_valid], coder.operation_count, coder.trace_length
