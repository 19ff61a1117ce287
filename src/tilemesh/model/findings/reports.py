"""A drone's report of a person, and what a tile holds: reports, and the floor that was searched.

A report is immutable and is its own identity, so merging one twice changes nothing.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Annotated, Final, NamedTuple

import msgspec
import numpy as np

from tilemesh.model.codec.sections import Section, decode_msgpack, split_sections
from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.cell_sets import CellMask, CellSet, convert_to_mask, create_cell_set
from tilemesh.model.field.layout import CELL_COUNT
from tilemesh.model.kernel import Integers
from tilemesh.protocol.geometry import TILE_CELLS, Vector
from tilemesh.protocol.messages import Unsigned

MAX_TILE_REPORT_COUNT: Final = 12
EMPTY_SECTION: Final = msgspec.msgpack.encode(None)
"""In a view whose reference has findings, it stands for none."""
MERGE_OPERATIONS: Final = 30_000
PERSON_RADIUS_M: Final = 1.5
"""Two views of one body, such as of its head and of its feet, can be this far apart."""
_PERSON_HEIGHT_M: Final = 1.2
_MAX_PERSON_REPORT_COUNT: Final = 3
"""In a tile: the first report of a person, the latest, and the most confident."""

_Byte = Annotated[int, msgspec.Meta(ge=0, le=255)]
_Centimetres = Annotated[int, msgspec.Meta(gt=-(2**30), lt=2**30)]
_LayerBits = Annotated[bytes, msgspec.Meta(max_length=TILE_CELLS[0] * TILE_CELLS[1] // 8)]


class PersonReport(msgspec.Struct, frozen=True, array_like=True, order=True):
    observed_s: Unsigned
    """The mission time of its last frame."""
    drone: Unsigned
    """The number in the drone's name, which no other sortie uses."""
    position_cm: tuple[_Centimetres, _Centimetres, _Centimetres]
    radius_cm: _Byte
    """The error of the drone's pose."""
    confidence_percent: Annotated[int, msgspec.Meta(ge=1, le=100)]
    frame_count: _Byte
    peak_c: _Byte
    area_dm2: _Byte
    """Of warm surface. Both are 0 if only a driver's detector has seen the person."""

    @property
    def position(self) -> Vector:
        x, y, z = self.position_cm
        return x / 100, y / 100, z / 100


class TileFindings(NamedTuple):
    reports: tuple[PersonReport, ...] = ()
    """Ascending."""
    searched_cells: CellSet = 0
    """Those whose upward surface a detector has seen from near enough."""


def measure_separation(first: Vector, second: Vector) -> float:
    """Return the horizontal distance; infinite if the heights cannot be those of one person."""
    is_level = abs(first[2] - second[2]) <= _PERSON_HEIGHT_M
    return math.dist(first[:2], second[:2]) if is_level else math.inf


def select_reports(reports: Iterable[PersonReport], max_count: int) -> list[PersonReport]:
    """Keep the first and the latest of one person's reports, and then the most confident."""
    ordered = sorted(set(reports))
    middle = sorted(ordered[1:-1], key=_rank_report, reverse=True)[: max_count - 2]
    return sorted({*ordered[:1], *middle, *ordered[-1:]})


def merge_findings(data: bytes, findings: TileFindings) -> bytes:
    """Return the encoding of `data` with `findings`."""
    reports, searched_cells = decode_findings(data)
    kept = set(reports)
    for report in findings.reports:
        rivals = _list_rivals(report, [*kept, report])
        kept = kept.difference(rivals).union(select_reports(rivals, _MAX_PERSON_REPORT_COUNT))
        if len(kept) > MAX_TILE_REPORT_COUNT:
            held = sorted(kept)
            kept.remove(min(held, key=lambda r: (len(_list_rivals(r, held)) < 2, _rank_report(r))))
    searched_cells |= findings.searched_cells
    return encode_findings(TileFindings(tuple(sorted(kept)), searched_cells))


def clear_searched_columns(data: bytes, cells: Integers) -> bytes:
    """Return `data` without the search in the columns of `cells`, whose surface has changed."""
    findings = decode_findings(data)
    is_searched = convert_to_mask(findings.searched_cells).reshape(-1, TILE_CELLS[2])
    is_searched[cells // TILE_CELLS[2]] = False
    return encode_findings(findings._replace(searched_cells=_convert_to_set(is_searched)))


def remove_searched_cells(data: bytes) -> bytes:
    return encode_findings(TileFindings(decode_findings(data).reports))


def encode_findings(findings: TileFindings) -> bytes:
    """Return no bytes if there are none. Each layer of cells is a bitmap without final zeros."""
    if findings == TileFindings():
        return b""
    layers = convert_to_mask(findings.searched_cells).reshape(-1, TILE_CELLS[2]).T
    bitmaps = [np.packbits(layer).tobytes().rstrip(b"\0") for layer in layers]
    while bitmaps and not bitmaps[-1]:
        bitmaps.pop()
    return msgspec.msgpack.encode((findings.reports, bitmaps))


def decode_findings(data: bytes) -> TileFindings:
    """Raises `MalformedDataError` unless `data` is exactly the encoding of its content."""
    if not data:
        return TileFindings()
    reports, bitmaps = decode_msgpack(data, tuple[tuple[PersonReport, ...], list[_LayerBits]])
    is_searched = np.zeros((CELL_COUNT // TILE_CELLS[2], TILE_CELLS[2]), np.bool_)
    for layer, bitmap in zip(is_searched.T, bitmaps, strict=False):
        layer[: 8 * len(bitmap)] = np.unpackbits(np.frombuffer(bitmap, np.uint8))
    kept_reports = tuple(sorted(set(reports))[:MAX_TILE_REPORT_COUNT])
    findings = TileFindings(kept_reports, _convert_to_set(is_searched))
    if encode_findings(findings) != data:
        raise MalformedDataError(f"{len(data)} bytes do not parse as a tile's findings")
    return findings


def read_findings(data: bytes) -> TileFindings:
    """Return those of a delta, or of a view that is coded whole, without decoding the rest."""
    return decode_findings(split_sections(data, Section).get(Section.FINDINGS, b""))


def _convert_to_set(is_member: CellMask) -> CellSet:
    return create_cell_set(np.flatnonzero(is_member))


def _list_rivals(report: PersonReport, reports: Sequence[PersonReport]) -> list[PersonReport]:
    """Return the `reports` of the same person. Integers keep every replica's result equal."""
    x, y, z = report.position_cm
    radius_cm, height_cm = round(50 * PERSON_RADIUS_M), round(100 * _PERSON_HEIGHT_M)
    return [
        other
        for other in reports
        if (other.position_cm[0] - x) ** 2 + (other.position_cm[1] - y) ** 2 <= radius_cm**2
        and abs(other.position_cm[2] - z) <= height_cm
    ]


def _rank_report(report: PersonReport) -> tuple[int, int, PersonReport]:
    return report.confidence_percent, report.frame_count, report
