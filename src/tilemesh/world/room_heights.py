"""The headroom of an ordinary storey, against which an inferred up axis is checked."""

from typing import Final

MIN_ROOM_HEIGHT_M: Final = 2.1
MAX_ROOM_HEIGHT_M: Final = 4.0


def is_room_height(height_m: float) -> bool:
    return MIN_ROOM_HEIGHT_M <= height_m <= MAX_ROOM_HEIGHT_M
