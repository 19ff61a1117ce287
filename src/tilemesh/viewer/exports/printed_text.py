"""Fonts and line breaks for printed text in any script."""

import bisect
import unicodedata
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from matplotlib import font_manager, rc_context
from matplotlib.textpath import text_to_path

from tilemesh.viewer.exports.printed_page import MARGIN_PT, PORTRAIT_PT, remove_byte_order_marks

_DEFAULT_FAMILY: Final = "DejaVu Sans"


@contextmanager
def use_fonts(text: str) -> Iterator[None]:
    """Print with the installed fonts that cover `text`. Other characters print as boxes."""
    with rc_context({"font.family": _find_families(text)}), warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Glyph .* missing from")
        yield


def wrap_paragraph(text: str, font: font_manager.FontProperties) -> Iterator[str]:
    """Break at the last space that fits, or anywhere in a script that has no spaces."""

    def measure_prefix(length: int) -> float:
        return float(text_to_path.get_text_width_height_descent(text[:length], font, False)[0])

    text, limit_pt = remove_byte_order_marks(text), PORTRAIT_PT[0] - 2 * MARGIN_PT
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
