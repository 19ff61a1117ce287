"""Infers a mesh's up axis and unit, or refuses with the key to set if the geometry is ambiguous."""

from collections.abc import Callable
from typing import Final

import numpy as np

from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.arrays import FloatArray
from tilemesh.world.coordinates import Axis
from tilemesh.world.mesh_import.survey import RoomSection
from tilemesh.world.room_heights import MIN_ROOM_HEIGHT_M, is_room_height

_MIN_UP_RATIO: Final = 1.25
_MIN_FLAT_RATIO: Final = 2.5
"""Of a mesh's two longer sides to its shortest. Few buildings of this shape stand on edge."""
_MAX_TUBE_END_SHARE: Final = 0.25
"""Of the area that faces either other axis: the most that faces along a shaft or a tunnel."""
_MAX_TUBE_LAYER_COUNT: Final = 4.5
"""Of the surfaces on a line across a tube, on average. Two solid walls have four."""
_MIN_SLAB_AREA_RATIO: Final = 2.0
"""Of a long building's slabs to its long walls. A shaft with a dividing wall has less."""
_MIN_TOWER_RATIO: Final = 2.0
"""Of the longest side to the next. Above it, rooms as high as wide do not rule out a tower."""
_MIN_ROOFLESS_HEADROOM_SHARE: Final = 0.4
"""Of the mesh's height."""
_HEADROOM_RANGES_M: Final = {1.0: (0.6, 30.0), 0.01: (2.0, 12.0), 0.001: (2.0, 15.0)}
"""The plausible median headroom by metres per unit. Below 2 m, centimetres may be inches, and
millimetres the centimetres of a hall."""
_MIN_HEADROOM_FEET: Final = 6.5
_METRIC_SLAB_RANGE: Final = (0.14, 0.32)
"""In feet, such a slab would be thicker than a board, and thinner than four inches."""
_MIN_CENTIMETRE_SLAB: Final = 14.0
"""Thinner slabs, or none, may be those of a hall in inches."""
_MIN_STOREY_WIDTH_RATIO: Final = 3.5
"""Of a long building's width to its headroom. A shaft's section is less flat."""
_MIN_CORRIDOR_RATIO: Final = 2.0
"""Of a lone space's length to its width."""
_MAX_CORRIDOR_WIDTH_M: Final = 10.0
_MIN_TUNNEL_HEIGHT_M: Final = 2.8
"""A lone space along x that is this high with z up is taken for a tunnel, not a y-up corridor."""
_MIN_HALL_HEIGHT_M: Final = 4.5
_MAX_HALL_HEIGHTS_M: Final = {"y": 20.0, "z": 30.0}
"""By up axis: the highest hall for which a wider, lower reading of the same mesh is refused."""

SectionMeter = Callable[[Axis], RoomSection]
"""Measures the mesh with the given axis up."""


def infer_up_axis(triangles: FloatArray, measure_section: SectionMeter) -> Axis:
    """Return y or z."""
    if axis := _select_up_axis(triangles, measure_section):
        return axis
    raise ScenarioError(
        "the mesh file declares no up axis, and its geometry does not show one; "
        'set building.up_axis to "y" or "z"'
    )


def check_inferred_axis(
    extents: FloatArray, measure_section: SectionMeter, up_axis: Axis, scale: float
) -> None:
    """Raises ScenarioError if the mesh, at `scale`, is also plausible with the other axis up."""
    other_axis: Axis = "z" if up_axis == "y" else "y"
    extents_m = dict(zip("xyz", extents * scale, strict=True))
    width_m, length_m = sorted([extents_m["x"], extents_m[other_axis]])
    headroom_m, other_headroom_m = (
        measure_section(axis).headroom * scale for axis in (up_axis, other_axis)
    )
    is_undivided = other_headroom_m > extents_m[other_axis] / 2
    is_tunnel = up_axis == "z" and extents_m["x"] == length_m and headroom_m > _MIN_TUNNEL_HEIGHT_M
    may_be_aisles = (
        is_undivided
        and headroom_m < extents_m[up_axis] / 3
        and extents_m["x"] > _MIN_FLAT_RATIO * width_m
    )
    may_be_corridor_or_shaft = (
        is_undivided
        and not is_tunnel
        and headroom_m > extents_m[up_axis] / 2
        and width_m < min(_MAX_CORRIDOR_WIDTH_M, length_m / _MIN_CORRIDOR_RATIO)
    )
    may_be_high_hall = (
        headroom_m > _MIN_HALL_HEIGHT_M
        and width_m < _MIN_FLAT_RATIO * headroom_m
        and MIN_ROOM_HEIGHT_M < other_headroom_m < _MAX_HALL_HEIGHTS_M[other_axis]
    )
    may_be_narrow_house = (
        is_room_height(other_headroom_m)
        and headroom_m > _MIN_UP_RATIO * other_headroom_m
        and width_m < _MIN_STOREY_WIDTH_RATIO * headroom_m
    )
    if may_be_aisles or may_be_corridor_or_shaft or may_be_high_hall or may_be_narrow_house:
        raise ScenarioError(
            f"the mesh file declares no up axis, and its rooms are about {headroom_m:.1f} m high "
            f"with {up_axis} up, or {other_headroom_m:.1f} m with {other_axis} up; "
            'set building.up_axis to "y" or "z"'
        )


def check_declared_axis(
    triangles: FloatArray, measure_section: SectionMeter, declared_axis: Axis
) -> list[str]:
    """Return the warnings about `declared_axis`; raises ScenarioError if it is implausible."""
    other_axis: Axis = "z" if declared_axis == "y" else "y"
    if (
        declared_axis == "x"
        or _select_smaller(*np.ptp(triangles, axis=(0, 1))[1:]) != other_axis
        or _select_up_axis(triangles, measure_section) != other_axis
        or _select_lower_rooms(measure_section) != other_axis
    ):
        return []
    message = (
        f"the file declares that {declared_axis} is up, but its geometry suggests {other_axis}; "
        'set building.up_axis to "y" or "z"'
    )
    if _is_flat(triangles, other_axis):
        raise ScenarioError(message)
    return [message]


def infer_scale(section: RoomSection) -> float:
    """Return the metres per unit: 1, 0.01 or 0.001."""
    has_metric_slabs = _METRIC_SLAB_RANGE[0] < section.slab_thickness < _METRIC_SLAB_RANGE[1]
    may_be_feet = section.headroom > _MIN_HEADROOM_FEET and not has_metric_slabs
    may_be_imperial = {1.0: may_be_feet, 0.01: section.slab_thickness < _MIN_CENTIMETRE_SLAB}
    for scale, (minimum_m, maximum_m) in _HEADROOM_RANGES_M.items():
        if minimum_m <= section.headroom * scale <= maximum_m and not may_be_imperial.get(scale):
            return scale
    raise ScenarioError(
        f"the mesh file declares no unit, and its rooms are about {section.headroom:.4g} units "
        "high, which does not identify one; set building.scale to the metres per unit: 1, 0.01, "
        "0.001, 0.3048 for feet or 0.0254 for inches"
    )


def _select_up_axis(triangles: FloatArray, measure_section: SectionMeter) -> Axis | None:
    """More surface usually faces the up axis, and the mesh and its rooms are shorter along it."""
    areas = np.abs(compute_area_vectors(triangles)).sum(axis=0)
    by_area = _select_smaller(areas[2], areas[1])
    extents = np.ptp(triangles, axis=(0, 1))
    by_extent = _select_smaller(*extents[1:])
    length_index = int(extents.argmax())
    is_tube = areas[length_index] < _MAX_TUBE_END_SHARE * np.delete(areas, length_index).min()
    is_tube &= extents.max() > _MIN_FLAT_RATIO * np.median(extents)
    has_storeys = False
    if by_area:
        index = "xyz".index(by_area)
        has_storeys = areas[index] > max(
            _MAX_TUBE_LAYER_COUNT * np.delete(extents, index).prod(),
            _MIN_SLAB_AREA_RATIO * np.delete(areas, index).max(),
        )
    # Racks would pass for storeys if the length were along x. Along y or z, the rival is a shaft.
    if by_area and is_tube and length_index > 0 and by_area == by_extent:
        is_wide = extents[0] > _MIN_STOREY_WIDTH_RATIO * measure_section(by_area).headroom
        return by_area if is_wide else None
    # A tunnel on end is a shaft, and one on its side a narrow corridor.
    if is_tube and (length_index > 0 or by_area != "z"):
        return None
    if by_area == by_extent:
        # Both favour a narrow tower's shortest side, but its rooms are lower along its longest.
        may_be_tower = by_area is not None and length_index > 0 and not _is_flat(triangles, by_area)
        if may_be_tower and not has_storeys:
            by_rooms = _select_lower_rooms(measure_section)
            is_slender = extents.max() > _MIN_TOWER_RATIO * np.median(extents)
            if by_rooms != by_area and (by_rooms or is_slender):
                return None
        return by_area
    by_rooms = _select_lower_rooms(measure_section)
    if by_area and by_extent:
        if by_rooms != by_extent:
            return None if _is_flat(triangles, by_extent) else by_rooms
        # Walls exceed slabs if the roof is missing. Many low layers may be the gaps between ribs.
        headroom_share = measure_section(by_extent).headroom / extents["xyz".index(by_extent)]
        return by_extent if headroom_share > _MIN_ROOFLESS_HEADROOM_SHARE else None
    axis = by_area or by_extent
    return axis if by_rooms in (None, axis) else None


def _select_lower_rooms(measure_section: SectionMeter) -> Axis | None:
    return _select_smaller(measure_section("y").headroom, measure_section("z").headroom)


def _select_smaller(y_value: float, z_value: float) -> Axis | None:
    if z_value > _MIN_UP_RATIO * y_value:
        return "y"
    return "z" if y_value > _MIN_UP_RATIO * z_value else None


def _is_flat(triangles: FloatArray, axis: Axis) -> bool:
    extents = np.ptp(triangles, axis=(0, 1))
    return bool(np.median(extents) > _MIN_FLAT_RATIO * extents["xyz".index(axis)])
