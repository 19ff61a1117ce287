"""Infers a mesh's up axis, or refuses with the key to set if the geometry is ambiguous."""

from collections import Counter
from typing import Final

import numpy as np

from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP, Axis
from tilemesh.world.mesh_import.rooms import RoomSurvey
from tilemesh.world.mesh_import.units import KNOWN_SCALES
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
_MIN_STOREY_WIDTH_RATIO: Final = 3.5
"""Of a long building's width to its headroom. A shaft's section is less flat."""
_MIN_CORRIDOR_RATIO: Final = 2.0
"""Of a lone space's length to its width."""
_MAX_CORRIDOR_WIDTH_M: Final = 10.0
_MIN_HALL_HEIGHT_M: Final = 4.5
_MIN_HALL_WIDTH_RATIO: Final = 3.0
"""Of a hall's width to its headroom. Few halls are that much higher than wide."""
_MIN_ROOF_SHARE: Final = 0.6
_MIN_DOOR_RATIO: Final = 3
"""Of the doors with one axis up to those with any other. A window in a corner can pass for one."""
_MIN_PASSAGE_RATIO: Final = 2
"""Of the passages with y up to those with z up, or the reverse. Up to it, doors decide nothing."""
_MIN_OVERRULING_COUNT: Final = 3
"""Of passages, against the axis that the proportions show."""
_MAX_SILL_HEIGHT_M: Final = 1.6
_MAX_HALL_HEIGHT_RATIO: Final = 1.5
"""Of a hall's headroom to its width. Above it, a door near a corner is likelier than a window."""
_MIN_CEILING_FURNITURE_M2: Final = 0.2
_MIN_WALL_FURNITURE_M2: Final = 2.0
"""A wardrobe's front passes for a top with its wall as the floor."""
_MIN_FURNITURE_RATIO: Final = 3
"""Of the furniture's tops with another axis up to those with the inferred one."""
_MIN_ALIGNED_RATIO: Final = 5
"""Of two axes' shares of their facing area that is perpendicular to them."""
_KEY_HINT: Final = 'set building.up_axis to "y" or "z", or to another axis such as "x" or "-y"'


def infer_up_axis(rooms: RoomSurvey, scale: float | None) -> Axis:
    """Return y or z. `scale` is the metres per unit, if it is declared."""
    by_shape, by_doors = _select_up_axis(rooms), _select_by_doors(rooms, scale)
    if by_doors in ("y", "z"):
        other_axis = _get_other_axis(by_doors)
        headroom, other_headroom = (
            rooms.measure_section(axis).headroom for axis in (by_doors, other_axis)
        )
        # Lower storeys with the other axis up outweigh a door, which may be a corner window.
        is_undivided = other_headroom > rooms.extents["xyz".index(other_axis)] / 2
        if by_doors == by_shape or headroom < other_headroom or (is_undivided and not by_shape):
            return by_doors
    if by_shape and not by_doors:
        return by_shape
    raise ScenarioError(
        f"the mesh file declares no up axis, and its geometry does not show one; {_KEY_HINT}"
    )


def check_inferred_axis(rooms: RoomSurvey, up_axis: Axis, scale: float) -> None:
    """Raises ScenarioError if the mesh, at `scale`, is also plausible with the other axis up."""
    if _select_by_doors(rooms, scale) == up_axis:
        if not _may_have_only_windows(rooms, up_axis, scale):
            return
    elif not _may_be_on_side(rooms, up_axis, scale):
        _check_furniture(rooms, up_axis, scale)
        return
    other_axis = _get_other_axis(up_axis)
    headroom_m, other_headroom_m = (
        rooms.measure_section(axis).headroom * scale for axis in (up_axis, other_axis)
    )
    raise ScenarioError(
        f"the mesh file declares no up axis, and its rooms are about {headroom_m:.1f} m high "
        f"with {up_axis} up, or {other_headroom_m:.1f} m with {other_axis} up; {_KEY_HINT}"
    )


def check_declared_axis(rooms: RoomSurvey, declared_axis: Axis, scale: float | None) -> list[str]:
    """Return the warnings about `declared_axis`; raises ScenarioError if it is implausible."""
    other_axis = _get_other_axis(declared_axis)
    if declared_axis == "x" or (by_rooms := _select_lower_rooms(rooms)) == declared_axis:
        return []
    if (by_doors := _select_by_doors(rooms, scale)) == declared_axis:
        return []
    has_other_doors = by_doors == other_axis
    if not has_other_doors and not (
        other_axis == by_rooms == _select_smaller(*rooms.extents[1:]) == _select_up_axis(rooms)
    ):
        return []
    message = (
        f"the file declares that {declared_axis} is up, but its geometry suggests {other_axis}; "
        'set building.up_axis to "y" or "z"'
    )
    if has_other_doors or _is_flat(rooms, other_axis):
        raise ScenarioError(message)
    return [message]


def _select_by_doors(rooms: RoomSurvey, scale: float | None) -> Axis | None:
    """Return the up axis, of all six, with which by far the most openings are doorways.

    A corner window can pass for a door, so y or z must also suit the gates and other passages.
    """
    scales = (scale,) if scale else KNOWN_SCALES
    counts = Counter(item.up_axis for item in rooms.passages if any(map(item.is_door, scales)))
    (axis, count), (_, next_count), *_ = *counts.most_common(2), (None, 0), (None, 0)
    if count < _MIN_DOOR_RATIO * next_count:
        return None
    if axis not in ("y", "z"):
        return axis
    doors = [item for item in rooms.passages if item.up_axis == axis]
    door_scale = max(scales, key=lambda value: sum(item.is_door(value) for item in doors))
    counts = Counter(item.up_axis for item in rooms.passages if item.is_walkable(door_scale))
    other_axis = _get_other_axis(axis)
    if counts[axis] <= _MIN_PASSAGE_RATIO * counts[other_axis]:
        return None
    is_overruled = counts[axis] < _MIN_OVERRULING_COUNT and _select_up_axis(rooms) == other_axis
    return None if is_overruled else axis


def _check_furniture(rooms: RoomSurvey, up_axis: Axis, scale: float) -> None:
    """Raises ScenarioError if most furniture hangs from the ceilings or walls with `up_axis` up."""
    areas_m2 = {
        axis: rooms.measure_furniture_area(rotation[2], scale)
        for axis, rotation in ROTATIONS_TO_Z_UP.items()
    }
    axis = max(areas_m2, key=areas_m2.__getitem__)
    min_area_m2 = _MIN_CEILING_FURNITURE_M2 if axis == f"-{up_axis}" else _MIN_WALL_FURNITURE_M2
    if areas_m2[axis] > max(min_area_m2, _MIN_FURNITURE_RATIO * areas_m2[up_axis]):
        raise ScenarioError(
            f"the mesh file declares no up axis: its proportions suggest {up_axis}, but its "
            f'furniture {axis}; set building.up_axis to "{up_axis}" or "{axis}"'
        )


def _may_have_only_windows(rooms: RoomSurvey, up_axis: Axis, scale: float) -> bool:
    """Return whether a hall's few passages are at a sill's height with the other axis up."""
    passages = [p for p in rooms.passages if p.up_axis == up_axis and p.is_walkable(scale)]
    if len(passages) >= _MIN_OVERRULING_COUNT or any(
        item.corner_distance * scale > _MAX_SILL_HEIGHT_M for item in passages
    ):
        return False
    headroom_m, other_headroom_m = (
        rooms.measure_section(axis).headroom * scale for axis in (up_axis, _get_other_axis(up_axis))
    )
    return (
        min(headroom_m, other_headroom_m) > _MIN_HALL_HEIGHT_M
        and other_headroom_m < _MAX_HALL_HEIGHT_RATIO * headroom_m
    )


def _may_be_on_side(rooms: RoomSurvey, up_axis: Axis, scale: float) -> bool:
    """Return whether the proportions and the passages allow the other axis to be up."""
    other_axis = _get_other_axis(up_axis)
    extents_m = dict(zip("xyz", rooms.extents * scale, strict=True))
    shares = rooms.aligned_areas / rooms.facing_areas.clip(min=np.finfo(float).tiny)
    aligned_shares = dict(zip("xyz", shares, strict=True))
    width_m = min(extents_m["x"], extents_m[other_axis])
    headroom_m, other_headroom_m = (
        rooms.measure_section(axis).headroom * scale for axis in (up_axis, other_axis)
    )
    walkable_axes = {item.up_axis for item in rooms.passages if item.is_walkable(scale)}
    # Walls may have any heading, but floors are level.
    if aligned_shares[other_axis] > _MIN_ALIGNED_RATIO * aligned_shares[up_axis]:
        return up_axis not in walkable_axes
    has_oblique_walls = aligned_shares[up_axis] > _MIN_ALIGNED_RATIO * aligned_shares[other_axis]
    if has_oblique_walls and up_axis in walkable_axes:
        return False
    has_storeys = headroom_m < extents_m[up_axis] / 2
    is_undivided = other_headroom_m > extents_m[other_axis] / 2
    if is_undivided and not has_storeys:  # A lone room, hall, corridor or shaft.
        if up_axis in walkable_axes:
            is_hall = headroom_m > _MIN_HALL_HEIGHT_M  # It may be higher than wide.
            return other_axis in walkable_axes and bool(
                is_hall or _select_lower_rooms(rooms) != up_axis
            )
        if rooms.measure_roof_share(up_axis) > _MIN_ROOF_SHARE:
            return False
        length_m = max(extents_m["x"], extents_m[other_axis])
        min_ratio = _MIN_FLAT_RATIO if headroom_m < _MIN_HALL_HEIGHT_M else _MIN_HALL_WIDTH_RATIO
        return bool(
            other_axis in walkable_axes
            or width_m < min_ratio * headroom_m
            or width_m < min(_MAX_CORRIDOR_WIDTH_M, length_m / _MIN_CORRIDOR_RATIO)
        )
    may_be_aisles = (
        is_undivided
        and headroom_m < extents_m[up_axis] / 3
        and extents_m["x"] > _MIN_FLAT_RATIO * width_m
    )
    may_be_high_hall = (
        headroom_m > _MIN_HALL_HEIGHT_M
        and width_m < _MIN_FLAT_RATIO * headroom_m
        and other_headroom_m > MIN_ROOM_HEIGHT_M
    )
    # Partitions pass for slabs, and so do the long walls of a narrow house.
    may_be_storeys = is_room_height(other_headroom_m) and (
        has_storeys
        or headroom_m > _MIN_UP_RATIO * other_headroom_m
        or (width_m < _MIN_STOREY_WIDTH_RATIO * headroom_m and up_axis not in walkable_axes)
    )
    return bool(may_be_aisles or may_be_high_hall or may_be_storeys)


def _get_other_axis(axis: Axis) -> Axis:
    return "z" if axis == "y" else "y"


def _select_up_axis(rooms: RoomSurvey) -> Axis | None:
    """More surface usually faces the up axis, and the mesh and its rooms are shorter along it."""
    areas, extents = rooms.facing_areas, rooms.extents
    by_area = _select_smaller(areas[2], areas[1])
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
        is_wide = extents[0] > _MIN_STOREY_WIDTH_RATIO * rooms.measure_section(by_area).headroom
        return by_area if is_wide else None
    # A tunnel on end is a shaft, and one on its side a narrow corridor.
    if is_tube and (length_index > 0 or by_area != "z"):
        return None
    if by_area == by_extent:
        # Both favour a narrow tower's shortest side, but its rooms are lower along its longest.
        may_be_tower = by_area is not None and length_index > 0 and not _is_flat(rooms, by_area)
        if may_be_tower and not has_storeys:
            by_rooms = _select_lower_rooms(rooms)
            is_slender = extents.max() > _MIN_TOWER_RATIO * np.median(extents)
            if by_rooms != by_area and (by_rooms or is_slender):
                return None
        return by_area
    by_rooms = _select_lower_rooms(rooms)
    if by_area and by_extent:
        if by_rooms != by_extent:
            return None if _is_flat(rooms, by_extent) else by_rooms
        # Walls exceed slabs if the roof is missing. Many low layers may be the gaps between ribs.
        headroom_share = rooms.measure_section(by_extent).headroom / extents["xyz".index(by_extent)]
        return by_extent if headroom_share > _MIN_ROOFLESS_HEADROOM_SHARE else None
    axis = by_area or by_extent
    return axis if by_rooms in (None, axis) else None


def _select_lower_rooms(rooms: RoomSurvey) -> Axis | None:
    return _select_smaller(rooms.measure_section("y").headroom, rooms.measure_section("z").headroom)


def _select_smaller(y_value: float, z_value: float) -> Axis | None:
    if z_value > _MIN_UP_RATIO * y_value:
        return "y"
    return "z" if y_value > _MIN_UP_RATIO * z_value else None


def _is_flat(rooms: RoomSurvey, axis: Axis) -> bool:
    extents = rooms.extents
    return bool(np.median(extents) > _MIN_FLAT_RATIO * extents["xyz".index(axis)])
