"""A titled list of entries, on as many portrait pages as it needs."""

import math
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.font_manager import FontProperties

from tilemesh.viewer.exports.printed_page import LINE_PT, MARGIN_PT, PORTRAIT_PT, TITLE_PT, Page
from tilemesh.viewer.exports.printed_text import wrap_paragraph

_LINES_PER_PAGE: Final = int((PORTRAIT_PT[1] - 2 * MARGIN_PT - TITLE_PT) // LINE_PT)
_NOTE_ICON_X_PT: Final = 12
"""Readers draw an icon up to 24 points wide, whatever its box."""


class Line(NamedTuple):
    text: str
    is_heading: bool = False
    note: str = ""
    """Attached as a PDF annotation, so it remains text where no installed font can print it."""

    def write_to(self, page: Page) -> None:
        page.write_line(self.text, weight="bold" if self.is_heading else "normal")


def wrap_entry(heading: str, paragraphs: Iterable[str] = (), note: str = "") -> Iterator[Line]:
    for index, text in enumerate(wrap_paragraph(heading, FontProperties(weight="bold"))):
        yield Line(text, is_heading=True, note="" if index else note)
    for paragraph in paragraphs:
        yield from map(Line, wrap_paragraph(paragraph, FontProperties()))


class PrintedList:
    def __init__(self, title: str, lines: Iterable[Line]) -> None:
        self._title, self._lines = title, list(lines)
        self.page_count = math.ceil(len(self._lines) / _LINES_PER_PAGE)

    def write_pages(self, pdf: PdfPages, footers: Iterator[str]) -> None:
        """Take one of `footers` for each page."""
        for index in range(self.page_count):
            page = Page(PORTRAIT_PT, self._title, next(footers))
            for line in self._lines[index * _LINES_PER_PAGE :][:_LINES_PER_PAGE]:
                line.write_to(page)
                if line.note:
                    x_pt, y_pt = _NOTE_ICON_X_PT, page.cursor_pt
                    box_pt = x_pt, y_pt, x_pt + LINE_PT, y_pt + LINE_PT
                    pdf.attach_note(line.note, box_pt)  # type: ignore[no-untyped-call]
            pdf.savefig(page.figure)  # type: ignore[no-untyped-call]
