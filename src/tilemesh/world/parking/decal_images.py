"""Draws the RGBA images of targets, human figures and bay numbers."""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageDraw, ImageFont

from tilemesh.graphics.pinhole import Pixels

TARGET_CELLS: Final = 4
TARGET_SIZE_M: Final = (1.0, 1.0)
FIGURE_SIZE_M: Final = (1.5, 2.0)
NUMBER_SIZE_M: Final = (1.8, 0.9)

_FIGURE_PIXELS_PER_M: Final = 64
_SKIN_COLORS: Final = ("#f0c4a0", "#c88c60", "#7c5034")
_JACKET_COLORS: Final = ("#d03028", "#f08018", "#2c68c8", "#e8d028", "#30985c", "#e8e8e4")
_TROUSER_COLORS: Final = ("#243c70", "#1c1c20", "#b49c70")


def draw_target(bits: NDArray[np.uint8]) -> Pixels:
    image = Image.fromarray(255 * bits.reshape(TARGET_CELLS, TARGET_CELLS))
    return np.asarray(image.resize((64, 64), Image.Resampling.NEAREST).convert("RGBA"))


def draw_bay_numbers(count: int) -> list[Pixels]:
    """Return the numbers from 1 to `count` in road paint."""
    font, images = ImageFont.load_default(38), []
    for number in range(1, count + 1):
        image = Image.new("RGBA", (72, 36), "#ece8d400")
        ImageDraw.Draw(image).text((36, 18), str(number), "#ece8d4e0", font, "mm", stroke_width=1)
        images.append(np.asarray(image))
    return images


def draw_figure(random: np.random.Generator) -> Pixels:
    """Return a person who lies on the ground, seen from above, in a random pose."""
    width, height = (round(side * _FIGURE_PIXELS_PER_M) for side in FIGURE_SIZE_M)
    image = Image.new("RGBA", (width, height))
    canvas = ImageDraw.Draw(image)
    skin, jacket, trousers = (
        str(random.choice(colors)) for colors in (_SKIN_COLORS, _JACKET_COLORS, _TROUSER_COLORS)
    )

    def draw_limb(joints_m: list[complex], thickness_m: float, color: str) -> None:
        """Joints are x + iy from the middle of the top edge, with y down."""
        joints = [width / 2 + joint * _FIGURE_PIXELS_PER_M for joint in joints_m]
        points = [(joint.real, joint.imag) for joint in joints]
        canvas.line(points, color, round(thickness_m * _FIGURE_PIXELS_PER_M))
        for point in points:
            canvas.circle(point, thickness_m * _FIGURE_PIXELS_PER_M / 2 - 0.5, color)

    for side in (-1, 1):
        for root_m, length_m, max_angle, thickness_m, color, end_color in (
            (0.1 * side + 1j, 0.42, 0.4, 0.18, trousers, "#281c14"),
            (0.2 * side + 0.5j, 0.24, 1.5, 0.13, jacket, skin),
        ):
            angles = random.uniform((0.1, -0.4), (max_angle, max_angle / 2)).cumsum()
            middle_m, end_m = root_m + (1j * length_m * np.exp(-1j * side * angles)).cumsum()
            draw_limb([root_m, middle_m, end_m], thickness_m, color)
            draw_limb([end_m + 0.1 * (end_m - middle_m)], 0.9 * thickness_m, end_color)
    for side in (-1, 1):
        draw_limb([0.11 * side + 0.52j, 0.08 * side + 0.92j], 0.24, jacket)
    draw_limb([0.23j], 0.25, "#30200c")
    draw_limb([0.28j, 0.32j], 0.2, skin)
    return np.asarray(image)
