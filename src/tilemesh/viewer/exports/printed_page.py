"""An A4 page with a title and a footer, filled from the top. Lengths are in typographic points."""

from typing import Any, Final

import numpy as np
from matplotlib.figure import Figure

PORTRAIT_PT: Final = (595.3, 841.9)
LANDSCAPE_PT: Final = PORTRAIT_PT[::-1]
MARGIN_PT: Final = 42
TITLE_PT: Final = 24
LINE_PT: Final = 13


def remove_byte_order_marks(text: str) -> str:
    """Matplotlib raises IndexError for U+FEFF, which text that is pasted from a file can hold."""
    return text.replace("\ufeff", "")


class Page:
    def __init__(self, size_pt: tuple[float, float], title: str, footer: str) -> None:
        self.size_pt = size_pt
        self.figure = Figure(figsize=(size_pt[0] / 72, size_pt[1] / 72), dpi=72)
        footer = remove_byte_order_marks(footer)
        self.figure.text(*self.convert_point(MARGIN_PT, MARGIN_PT - LINE_PT), footer, size=8)
        self.cursor_pt = size_pt[1] - MARGIN_PT
        """The height at which the unused part of the page begins."""
        self.write_line(title, size=20, weight="bold")
        self.cursor_pt -= TITLE_PT - LINE_PT

    def write_line(self, text: str, **style: Any) -> None:
        self.cursor_pt -= LINE_PT
        self.figure.text(
            *self.convert_point(MARGIN_PT, self.cursor_pt + 3),
            remove_byte_order_marks(text),
            **style,
        )

    def count_free_lines(self) -> int:
        return int((self.cursor_pt - MARGIN_PT) // LINE_PT)

    def convert_point(self, x_pt: float, y_pt: float) -> tuple[float, float]:
        """Return the point as fractions of the page."""
        x, y = np.divide((x_pt, y_pt), self.size_pt)
        return x, y
