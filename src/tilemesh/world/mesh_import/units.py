"""Infers a mesh's unit, or refuses with the key to set if the geometry is ambiguous."""

from typing import Final

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.coordinates import Axis
from tilemesh.world.mesh_import.rooms import RoomSurvey

KNOWN_SCALES: Final = (1.0, 0.01, 0.001, 0.3048, 0.0254)
"""Metres per unit. A door's height fits at most one of them."""

_HEADROOM_RANGES_M: Final = {1.0: (0.6, 30.0), 0.01: (2.0, 12.0), 0.001: (2.0, 15.0)}
"""The plausible median headroom by metres per unit. Below 2 m, centimetres may be inches, and
millimetres the centimetres of a hall."""
_MAX_HEADROOM_M: Final = 40.0
"""Where doors show the unit."""
_MIN_HEADROOM_FEET: Final = 6.5
_METRIC_SLAB_RANGE: Final = (0.14, 0.32)
"""In feet, such a slab would be thicker than a board, and thinner than four inches."""
_MAX_WALL_RATIO: Final = 3.5
"""Of the walls' thickness to the slabs'. Above it, the slabs may be boards in feet."""
_CENTIMETRE_SLAB_RANGE: Final = (14.0, 80.0)
"""Thinner slabs and walls may be those of a hall in inches, and thicker ones in millimetres."""


def infer_scale(rooms: RoomSurvey, up_axis: Axis) -> float:
    """Return the metres per unit: 1, 0.01 or 0.001."""
    headroom = rooms.measure_section(up_axis).headroom
    passages = [item for item in rooms.passages if item.up_axis == up_axis]
    door_scales = [scale for scale in KNOWN_SCALES if any(item.is_door(scale) for item in passages)]
    # In feet, a niche of 0.6 m between furniture has a door's size, and the storeys pass for halls.
    has_storeys = headroom < rooms.extents["xyz".index(up_axis[-1])] / 2
    if door_scales == [1] and has_storeys and headroom > _MIN_HEADROOM_FEET:
        door_scales = []
    for scale, (minimum_m, maximum_m) in _HEADROOM_RANGES_M.items():
        if door_scales == [scale] and minimum_m <= headroom * scale <= _MAX_HEADROOM_M:
            return scale
        if door_scales and scale not in door_scales:
            continue
        if minimum_m <= headroom * scale <= maximum_m and not _has_rival_unit(
            rooms, up_axis, scale
        ):
            return scale
    raise ScenarioError(
        f"the mesh file declares no unit, and its rooms are about {headroom:.4g} units "
        "high, which does not identify one; set building.scale to the metres per unit: 1, 0.01, "
        "0.001, 0.3048 for feet or 0.0254 for inches"
    )


def _has_rival_unit(rooms: RoomSurvey, up_axis: Axis, scale: float) -> bool:
    """Return whether rooms whose headroom fits `scale` may also be in another unit."""
    section = rooms.measure_section(up_axis)
    if scale == 1 and section.upper_headroom > _MIN_HEADROOM_FEET:
        minimum, maximum = _METRIC_SLAB_RANGE
        max_wall_thickness = _MAX_WALL_RATIO * section.slab_thickness
        is_metric = minimum < section.slab_thickness < maximum
        return not is_metric or _measure_wall_thickness(rooms, up_axis) > max_wall_thickness
    if scale == 0.01:
        minimum, maximum = _CENTIMETRE_SLAB_RANGE
        is_metric = minimum <= section.slab_thickness <= maximum
        return not is_metric or _measure_wall_thickness(rooms, up_axis) < minimum
    return False


def _measure_wall_thickness(rooms: RoomSurvey, up_axis: Axis) -> float:
    """Return that of the outer walls, along the axis where furniture adds less to it."""
    axes: tuple[Axis, ...] = ("x", "y", "z")
    return min(
        rooms.measure_section(axis).upper_slab_thickness for axis in axes if axis != up_axis[-1]
    )
