"""The markers' notes, under the plan of their floor and as a complete list.

The list also attaches each note verbatim as a PDF annotation, so it remains text even where no
installed font can print it.
"""

import math
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.font_manager import FontProperties

from tilemesh.viewer.exports.printed_page import LINE_PT, MARGIN_PT, PORTRAIT_PT, TITLE_PT, Page
from tilemesh.viewer.exports.printed_text import wrap_paragraph
from tilemesh.viewer.markers import Marker

_LINES_PER_PAGE: Final = int((PORTRAIT_PT[1] - 2 * MARGIN_PT - TITLE_PT) // LINE_PT)


class _Line(NamedTuple):
    marker: Marker
    text: str
    is_heading: bool = False


def format_clock(t: float) -> str:
    return f"{int(t // 60)}:{int(t % 60):02d}"


class NoteList:
    def __init__(self, markers: list[Marker]) -> None:
        self._lines = [line for marker in markers for line in _list_lines(marker)]

    def count_pages(self) -> int:
        return math.ceil(len(self._lines) / _LINES_PER_PAGE)

    def write_floor_notes(self, page: Page, markers: list[Marker]) -> None:
        """Fill the rest of `page`, and say so if the notes do not all fit."""
        marker_ids = {marker.id for marker in markers}
        lines = [line for line in self._lines if line.marker.id in marker_ids]
        if len(lines) > page.count_free_lines():
            text = "… continued in the list of markers on the last pages"
            lines[page.count_free_lines() - 1 :] = [_Line(lines[-1].marker, text, is_heading=True)]
        for line in lines:
            _write_line(page, line)

    def write_pages(self, pdf: PdfPages, footers: Iterable[str]) -> None:
        """`footers` has one element for each page."""
        for index, footer in enumerate(footers):
            page = Page(PORTRAIT_PT, "Markers", footer)
            for line in self._lines[index * _LINES_PER_PAGE :][:_LINES_PER_PAGE]:
                _write_line(page, line)
                if line.is_heading and line.marker.text:
                    box_pt = (20, page.cursor_pt, 20 + LINE_PT, page.cursor_pt + LINE_PT)
                    pdf.attach_note(line.marker.text, box_pt)  # type: ignore[no-untyped-call]
            pdf.savefig(page.figure)  # type: ignore[no-untyped-call]


def _write_line(page: Page, line: _Line) -> None:
    page.write_line(line.text, weight="bold" if line.is_heading else "normal")


def _list_lines(marker: Marker) -> Iterator[_Line]:
    x, y, _ = marker.position
    heading = f"{marker.label}: floor {marker.floor}, x {x:.1f} m, y {y:.1f} m"
    yield _Line(marker, f"{heading}, marked at {format_clock(marker.t)}", is_heading=True)
    signature = ", ".join(filter(None, (marker.author, marker.written_at)))
    if marker.conflicts:
        signature = f"One of {len(marker.conflicts) + 1} conflicting versions. {signature}"
    for paragraph in *marker.text.expandtabs(4).splitlines(), *signature.splitlines():
        for text in wrap_paragraph(paragraph, FontProperties()):
            yield _Line(marker, text)
