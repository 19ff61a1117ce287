"""The intact parts of a generated parking structure: slabs, walls, columns, stairs and ramps."""

import math
from typing import Final

import numpy as np

from tilemesh.world.parking.layout import (
    FLOOR_LANDING_M,
    HALF_LANDING_M,
    SLAB_M,
    STAIRWELL_WIDTH_M,
    WALL_M,
    Layout,
    Stairwell,
)
from tilemesh.world.parking.primitives import RASTER_M, MeshBuilder, Rectangle, decompose_raster

_CONCRETE: Final = (186, 183, 175)
_CEILING: Final = (204, 202, 196)
_DECK: Final = (104, 104, 108)
_PAINT: Final = (226, 222, 200)
_STAIRS: Final = (160, 150, 136)
_FLOOR_CODE_COLORS: Final = [(200, 70, 60), (60, 120, 200), (226, 180, 50), (70, 160, 100)]

_DOOR_HEIGHT_M: Final = 2.2
_DOOR_JAMB_M: Final = 1.0
_FLIGHT_WIDTH_M: Final = 1.625
_MAX_RISER_M: Final = 0.19


def add_slab(
    builder: MeshBuilder,
    layout: Layout,
    z: float,
    openings: list[Rectangle],
    random: np.random.Generator,
) -> None:
    """Add a slab that is centred on `z`, with stall markings and no faces inside it."""
    shape = round(layout.outline.x1 / RASTER_M), round(layout.outline.y1 / RASTER_M)
    palette = [_DECK, _DECK, _PAINT, *np.outer([0.8, 0.9, 1.1], _DECK)]
    labels = np.ones(shape, dtype=np.int64)
    for stall in layout.stalls:
        labels[stall.cells] = random.choice([1, 1, 3, 4, 5])
        labels[stall._replace(x1=stall.x0 + RASTER_M).cells] = 2
    for opening in openings:
        labels[opening.cells] = 0
    bottom_z, top_z = z - SLAB_M / 2, z + SLAB_M / 2
    for rectangle, label in decompose_raster(labels):
        builder.add_quads(rectangle.get_corners(top_z), palette[label])
    for rectangle, _ in decompose_raster(np.sign(labels)):
        builder.add_quads(rectangle.get_corners(bottom_z)[::-1], _CEILING)
    for rectangle in [layout.outline, *openings]:
        builder.add_bands(rectangle, [bottom_z, top_z], [_CONCRETE])


def add_walls(builder: MeshBuilder, layout: Layout, floor: int) -> None:
    """Add the walls, columns and door lintels of `floor`."""
    z = floor * layout.floor_height_m
    floor_z, ceiling_z = z + SLAB_M / 2, z + layout.floor_height_m - SLAB_M / 2
    scale = layout.vertical_scale
    heights = [floor_z, floor_z + scale, floor_z + 1.6 * scale, ceiling_z]
    colors = [_CONCRETE, _FLOOR_CODE_COLORS[floor % len(_FLOOR_CODE_COLORS)], _CONCRETE]
    outline, entrance = layout.outline, layout.entrance
    front = outline._replace(y1=WALL_M)
    walls, doors = list[Rectangle](), []
    for wall in (
        outline._replace(y0=outline.y1 - WALL_M),
        outline._replace(x1=WALL_M),
        outline._replace(x0=outline.x1 - WALL_M),
    ):
        area = next((item for item in layout.extra_entrances if item.overlaps(wall)), None)
        if floor or area is None:
            walls.append(wall)
        elif wall.width > wall.depth:
            walls += [wall._replace(x1=area.x0), wall._replace(x0=area.x1)]
            doors.append(wall._replace(x0=area.x0, x1=area.x1))
        else:
            walls += [wall._replace(y1=area.y0), wall._replace(y0=area.y1)]
            doors.append(wall._replace(y0=area.y0, y1=area.y1))
    walls += layout.columns
    if floor == 0:
        walls += [front._replace(x1=entrance.x0), front._replace(x0=entrance.x1)]
        doors.append(entrance._replace(y1=WALL_M))
    else:
        walls.append(front)
    for stairwell in layout.stairwells:
        walls += _list_stairwell_walls(stairwell)
        doors.append(
            stairwell.get_rectangle(_DOOR_JAMB_M, 0, STAIRWELL_WIDTH_M - _DOOR_JAMB_M, WALL_M)
        )
    for wall in walls:
        builder.add_bands(wall, heights, colors)
    for door in doors:
        builder.add_box(door, min(floor_z + _DOOR_HEIGHT_M, ceiling_z - 0.1), ceiling_z, _CONCRETE)


def add_stairs_and_ramp(builder: MeshBuilder, layout: Layout, floor: int) -> None:
    """Connect `floor` to the floor above."""
    floor_z = floor * layout.floor_height_m + SLAB_M / 2
    for stairwell in layout.stairwells:
        _add_stairs(builder, stairwell, floor_z, layout.floor_height_m)
    if layout.ramp:
        top_z = floor_z + layout.floor_height_m * np.array([0, 1, 1, 0])
        # The lowest ramp is an embankment, which leaves no thin wedge of air above the ground.
        bottom = layout.ramp.get_corners(top_z - SLAB_M if floor else floor_z - SLAB_M)
        builder.add_hexahedron(bottom, layout.ramp.get_corners(top_z), _CEILING, _DECK)


def _list_stairwell_walls(stairwell: Stairwell) -> list[Rectangle]:
    width_m, length_m = STAIRWELL_WIDTH_M, stairwell.footprint.depth
    return [
        stairwell.get_rectangle(0, 0, WALL_M, length_m),
        stairwell.get_rectangle(width_m - WALL_M, 0, width_m, length_m),
        stairwell.get_rectangle(WALL_M, length_m - WALL_M, width_m - WALL_M, length_m),
        stairwell.get_rectangle(WALL_M, 0, _DOOR_JAMB_M, WALL_M),
        stairwell.get_rectangle(width_m - _DOOR_JAMB_M, 0, width_m - WALL_M, WALL_M),
    ]


def _add_stairs(builder: MeshBuilder, stairwell: Stairwell, floor_z: float, rise_m: float) -> None:
    """Add a flight away from the door, a half landing, and a flight back toward the door."""
    near_v = WALL_M + FLOOR_LANDING_M
    back_v = stairwell.footprint.depth - WALL_M
    far_v = back_v - HALF_LANDING_M
    right_u, middle_z = STAIRWELL_WIDTH_M - WALL_M, floor_z + rise_m / 2
    landing = stairwell.get_rectangle(WALL_M, far_v, right_u, back_v)
    builder.add_box(landing, middle_z - SLAB_M, middle_z, _STAIRS)
    first = stairwell.get_rectangle(WALL_M, near_v, WALL_M + _FLIGHT_WIDTH_M, far_v)
    second = stairwell.get_rectangle(right_u - _FLIGHT_WIDTH_M, near_v, right_u, far_v)
    _add_stair_flight(builder, first, stairwell.direction, floor_z, rise_m / 2)
    _add_stair_flight(builder, second, -stairwell.direction, middle_z, rise_m / 2)


def _add_stair_flight(
    builder: MeshBuilder, area: Rectangle, direction: int, z: float, rise_m: float
) -> None:
    """Add steps on an inclined soffit that ascend along y in `direction`."""
    step_count = math.ceil(rise_m / _MAX_RISER_M)
    y = np.linspace(area.y0, area.y1, step_count + 1)[::direction]
    heights = np.linspace(z, z + rise_m, step_count + 1)
    for step in range(step_count):
        tread = area._replace(y0=y[step], y1=y[step + 1])
        soffit = tread.get_corners(heights[[step, step, step + 1, step + 1]] - SLAB_M)
        builder.add_hexahedron(soffit, tread.get_corners(heights[step + 1]), _CONCRETE, _STAIRS)
