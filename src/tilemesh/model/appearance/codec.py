"""Lossless coding of the appearance section of a delta or a view.

The first byte holds the mode and the quantizer step. The second is a checksum of the format
version, the kind and the content. The rest is the range coder's output. A section names only blocks
of the geometry that both sides hold.
"""

import zlib
from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np

from tilemesh.model.appearance.blocks import (
    BLOCK_DTYPE,
    BLOCK_OPERATIONS,
    MAX_STEP,
    NO_APPEARANCE,
    Appearance,
    align_blocks,
    list_blocks,
)
from tilemesh.model.appearance.layout import ROOT_CHANNELS
from tilemesh.model.appearance.syntax import code_blocks
from tilemesh.model.codec.range_coder import CODER_DTYPE, NETWORK_DTYPE, TRACE_DTYPE
from tilemesh.model.codec.sections import MAX_FRAMING_BYTES
from tilemesh.model.codec.syntax import count_fixed_width_bytes
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.layout import SITE_COUNT
from tilemesh.model.field.site_codes import COLOR, DELTA_KIND, SiteCodes
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.protocol.messages import MAX_PAYLOAD_BYTES, Quality

FORMAT_VERSION: Final = 1

_HEADER_BYTES: Final = 2
_MAX_BLOCK_BITS, _MAX_FEATURE_BITS = 92, 22
"""In `_Mode.PLAIN`: for a header, its roots and its flags, and for a feature that is not zero."""
_PLAIN_NETWORKS: Final = np.zeros(1, NETWORK_DTYPE)
_NO_TRACE: Final = np.empty(0, TRACE_DTYPE)


class _Mode(IntEnum):
    """In the order in which they are tried."""

    DIFFERENCE = 0
    WHOLE = 1
    PLAIN = 2
    """Whole, with one bit for each decision."""


class AppearanceContext(NamedTuple):
    """What both sides know."""

    kind: int
    """`Quality.EVIDENCE`, `Quality.FULL` or `DELTA_KIND`."""
    geometry: SiteCodes
    """Of the same view, or of the delta's base."""
    reference: Appearance = NO_APPEARANCE

    @property
    def max_bytes(self) -> int:
        """What the geometry and the framing leave of a payload."""
        is_delta = self.kind == DELTA_KIND
        geometry_bytes = 0 if is_delta else count_fixed_width_bytes(self.kind, self.geometry)
        return MAX_PAYLOAD_BYTES - MAX_FRAMING_BYTES - geometry_bytes


class AppearanceCodec:
    def __init__(self, networks: Records, charge_operations: ChargeOperations) -> None:
        self._networks = networks
        self._charge_operations = charge_operations

    def can_encode(self, appearance: Appearance, geometry: SiteCodes) -> bool:
        """Return whether the full view of `appearance` and `geometry` fits a payload."""
        blocks = np.frombuffer(appearance.data, BLOCK_DTYPE)
        context = AppearanceContext(Quality.FULL, geometry)
        feature_count = int(np.count_nonzero(blocks["features"][:, 1:]))
        plain_bits = _MAX_BLOCK_BITS * (len(blocks) + 1) + _MAX_FEATURE_BITS * feature_count
        return plain_bits <= 8 * context.max_bytes or (
            len(self._transcode(appearance, context, None, _Mode.WHOLE)[0]) <= context.max_bytes
        )

    def encode(self, appearance: Appearance, context: AppearanceContext) -> bytes:
        """An output of more than `context.max_bytes` does not decode."""
        data = b""
        for mode in _Mode if appearance else ():
            data = self._transcode(appearance, context, None, mode)[0]
            if len(data) <= context.max_bytes:
                break
        return data

    def decode(self, data: bytes, context: AppearanceContext) -> Appearance:
        if not data:
            return NO_APPEARANCE
        mode, step = divmod(data[0], MAX_STEP + 1)
        has_features = context.kind != Quality.EVIDENCE
        if len(data) > context.max_bytes or mode >= len(_Mode) or bool(step) != has_features:
            raise MalformedDataError(f"appearance of {len(data)} bytes with step {step} is invalid")
        body = data[_HEADER_BYTES:]
        output, appearance, _ = self._transcode(Appearance(step), context, body, _Mode(mode))
        if output != data or not appearance:
            raise MalformedDataError("appearance does not parse: wrong format, base or reference")
        return appearance

    def trace_decisions(self, appearance: Appearance, context: AppearanceContext) -> Records:
        """Return the `TRACE_DTYPE` records of encoding `appearance`, for training."""
        trace = np.empty(8 * MAX_PAYLOAD_BYTES, TRACE_DTYPE)
        return trace[
            : self._transcode(appearance, context, None, _Mode.DIFFERENCE, trace)[2]
        ].copy()

    def _transcode(
        self,
        source: Appearance,
        context: AppearanceContext,
        body: bytes | None,
        mode: _Mode,
        trace: Records = _NO_TRACE,
    ) -> tuple[bytes, Appearance, int]:
        """Return the section, its content and the trace's length."""
        kind, geometry, reference = context
        blocks, coders = list_blocks(geometry), np.zeros(1, CODER_DTYPE)
        if mode != _Mode.DIFFERENCE or (kind == Quality.FULL and reference.step != source.step):
            reference = Appearance()
        colored_sites = blocks["site"][: len(blocks) * (kind == Quality.FULL)].astype(np.int64)
        coder = coders[0]
        if body is not None:
            coder["is_decoding"], coder["buffer"][: len(body)] = 1, np.frombuffer(body, np.uint8)
        code_blocks(
            coders,
            _PLAIN_NETWORKS if mode == _Mode.PLAIN else self._networks,
            trace,
            int(kind),
            source.step,
            source.copy_blocks() if body is None else blocks,
            align_blocks(reference.copy_blocks(), blocks.copy()),
            blocks,
            geometry.select_rows(colored_sites).take(COLOR + ROOT_CHANNELS, axis=1),
        )
        self._charge_operations(
            int(coder["operation_count"]) + BLOCK_OPERATIONS * len(blocks) + 8 * SITE_COUNT
        )
        content = Appearance.from_blocks(source.step, blocks)
        checksum = zlib.crc32(content.data, FORMAT_VERSION << 8 | kind) & 0xFF
        header = bytes([mode * (MAX_STEP + 1) + source.step, checksum])
        output = coder["buffer"][: coder["position"]].tobytes()
        return header + output, content, int(coder["trace_length"])
