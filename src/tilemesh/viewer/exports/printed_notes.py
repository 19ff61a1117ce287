"""The pages of a PDF that list the markers' notes.

A note is printed with the installed fonts that cover its script. It is also attached verbatim
as a PDF annotation, so it remains text even where no installed font can print it.
"""

import bisect
import unicodedata
import warnings
from collections.abc import Iterator
from typing import Final

from matplotlib import font_manager
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.figure import Figure
from matplotlib.textpath import text_to_path

from tilemesh.viewer.annotations import Marker

PAGE_INCHES: Final = (8.27, 11.69)
_DEFAULT_FAMILY: Final = "DejaVu Sans"
_FONT_PT: Final = 11
_LINE_PT: Final = 16
_MARGIN_PT: Final = 54
_PAGE_PT: Final = (PAGE_INCHES[0] * 72, PAGE_INCHES[1] * 72)
_LINES_PER_PAGE: Final = 42


def format_clock(t: float) -> str:
    return f"{int(t // 60)}:{int(t % 60):02d}"


def write_note_pages(pdf: PdfPages, markers: list[Marker]) -> None:
    families = _find_families("".join(marker.text for marker in markers))
    font = font_manager.FontProperties(family=families, size=_FONT_PT)
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Glyph .* missing from")
        lines = [line for marker in markers for line in _list_lines(marker, font)]
        for start in range(0, len(lines), _LINES_PER_PAGE):
            figure = Figure(figsize=PAGE_INCHES)
            figure.text(_MARGIN_PT / _PAGE_PT[0], 0.945, "Markers", size=22, weight="bold")
            for row, (text, marker) in enumerate(lines[start : start + _LINES_PER_PAGE]):
                y_pt = _PAGE_PT[1] - 2 * _MARGIN_PT - row * _LINE_PT
                style = {"weight": "bold", "size": _FONT_PT} if marker else {"font": font}
                figure.text(_MARGIN_PT / _PAGE_PT[0], y_pt / _PAGE_PT[1], text, **style)
                if marker and marker.text:
                    box_pt = (24, y_pt - 4, 40, y_pt + 12)
                    pdf.attach_note(marker.text, box_pt)  # type: ignore[no-untyped-call]
            pdf.savefig(figure)  # type: ignore[no-untyped-call]


def _list_lines(
    marker: Marker, font: font_manager.FontProperties
) -> Iterator[tuple[str, Marker | None]]:
    """Yield the heading, paired with `marker`, and then the lines of the note."""
    x, y, _ = marker.position
    heading = (
        f"{marker.kind.capitalize()} {marker.id}: floor {marker.floor}, x {x:.1f} m, y {y:.1f} m"
    )
    yield f"{heading}, marked at {format_clock(marker.t)}", marker
    for paragraph in marker.text.expandtabs(4).splitlines():
        for line in _wrap_paragraph(paragraph, font):
            yield line, None
    yield "", None


def _wrap_paragraph(text: str, font: font_manager.FontProperties) -> Iterator[str]:
    """Break at the last space that fits, or anywhere in a script that has no spaces."""

    def measure_prefix(length: int) -> float:
        return float(text_to_path.get_text_width_height_descent(text[:length], font, False)[0])

    limit_pt = _PAGE_PT[0] - 2 * _MARGIN_PT
    while text and measure_prefix(len(text)) > limit_pt:
        length = max(1, bisect.bisect_right(range(1, len(text)), limit_pt, key=measure_prefix))
        length = text.rfind(" ", 0, length) + 1 or length
        yield text[:length]
        text = text[length:]
    yield text


def _find_families(text: str) -> list[str]:
    """Return the default font family, then installed families that cover more of `text`."""
    missing = {character for character in text if unicodedata.category(character)[0] != "C"}
    regular = {
        entry.name
        for entry in font_manager.fontManager.ttflist
        if (entry.style, entry.weight) == ("normal", 400)
        and not entry.name.startswith(("Last Resort", "cm"))
    }
    families: list[str] = []
    for family in [_DEFAULT_FAMILY, *sorted(regular)]:
        if families and not missing:
            break
        font = font_manager.get_font(
            font_manager.findfont(font_manager.FontProperties(family=[family]))
        )
        covered = {character for character in missing if font.get_char_index(ord(character))}
        if covered or not families:
            families.append(family)
            missing -= covered
    return families
