"""Takes a mesh's up axis and unit from the scenario's keys or from the file, never from its shape.

The geometry only vetoes a declared axis, and gives the values that a refusal suggests.
"""

from collections import Counter
from typing import Final

import numpy as np

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection
from tilemesh.world.coordinates import ROTATIONS_TO_Z_UP, Axis
from tilemesh.world.mesh_import.files import MeshFile
from tilemesh.world.mesh_import.rooms import RoomSurvey

_UNIT_NAMES: Final = {
    1: "metres",
    0.01: "centimetres",
    0.001: "millimetres",
    0.3048: "feet",
    0.0254: "inches",
}
"""By metres per unit. A door's height fits at most one of them."""
_TYPICAL_HEADROOM_M: Final = 4.0
_MIN_SIZE_RATIO: Final = 1.25
"""Of a length or an area along y to that along z, or the reverse. Below it, they are alike."""
_MIN_FLAT_RATIO: Final = 2.5
"""Of a mesh's two longer sides to its shortest. Few buildings of this shape stand on edge."""
_MIN_PASSAGE_RATIO: Final = 2
"""Of the passages with one axis up to those with the other. A corner window can pass for one."""


def select_axis_and_scale(
    section: BuildingSection, file: MeshFile, rooms: RoomSurvey
) -> tuple[Axis, float]:
    """Return the up axis and the metres per unit. Raises ScenarioError with the keys to set."""
    up_axis, scale = section.up_axis or file.up_axis, section.scale or file.scale
    if up_axis is None or scale is None:
        raise ScenarioError(_describe_missing_keys(section, rooms, up_axis, scale))
    if section.up_axis is None and up_axis in ("y", "z"):
        other_axis: Axis = "z" if up_axis == "y" else "y"
        if (_select_axis_by_doors(rooms, scale) or _select_axis_by_shape(rooms)) == other_axis:
            raise ScenarioError(
                f"{section.path} declares that {up_axis} is up, but its geometry suggests "
                f"{other_axis}; set building.up_axis by adding one line to [building]:\n"
                + "\n".join(
                    f'up_axis = "{axis}"  # {_describe_size(rooms, axis, scale)}'
                    for axis in (other_axis, up_axis)
                )
            )
    return up_axis, scale


def _describe_missing_keys(
    section: BuildingSection, rooms: RoomSurvey, up_axis: Axis | None, scale: float | None
) -> str:
    """Suggest the values with the most doors, and otherwise the most floor and ordinary rooms."""
    axes: tuple[Axis, ...] = (up_axis,) if up_axis else ("z", "y")

    def rank_reading(reading: tuple[Axis, float]) -> tuple[float, ...]:
        axis, unit_m = reading
        return (
            sum(item.up_axis == axis and item.is_door(unit_m) for item in rooms.passages),
            rooms.facing_areas["xyz".index(axis[-1])],
            -abs(np.log(rooms.measure_headroom(axis) * unit_m / _TYPICAL_HEADROOM_M)),
        )

    readings = [(axis, unit_m) for axis in axes for unit_m in ([scale] if scale else _UNIT_NAMES)]
    likely_axis, likely_scale = max(readings, key=rank_reading)
    lines = {}
    if up_axis is None:
        lines["up_axis"] = f'"{likely_axis}"  # "x", "y" or "z", or negated as "-y"'
    if scale is None:
        units = ", ".join(f"{value} for {name}" for value, name in _UNIT_NAMES.items())
        lines["scale"] = f"{likely_scale}  # {units}"
    return (
        f"{section.path} does not declare its "
        f"{' or '.join('unit' if key == 'scale' else 'up axis' for key in lines)}; set "
        f"{' and '.join(f'building.{key}' for key in lines)}. The estimate below makes it "
        f"{_describe_size(rooms, likely_axis, likely_scale)}. If that is true, add to [building]:\n"
        + "\n".join(f"{key} = {value}" for key, value in lines.items())
    )


def _describe_size(rooms: RoomSurvey, up_axis: Axis, scale: float) -> str:
    x, y, z = np.abs(ROTATIONS_TO_Z_UP[up_axis] @ rooms.extents) * scale
    headroom_m = rooms.measure_headroom(up_axis) * scale
    return f"{x:,.1f} x {y:,.1f} m and {z:,.1f} m high, with rooms about {headroom_m:,.1f} m high"


def _select_axis_by_doors(rooms: RoomSurvey, scale: float) -> Axis | None:
    """Return y or z if it has a door, and by far more passages than the other."""
    counts = Counter(item.up_axis for item in rooms.passages if item.is_walkable(scale))
    axis = _select_smaller(counts["z"], counts["y"], _MIN_PASSAGE_RATIO)
    has_door = any(item.up_axis == axis and item.is_door(scale) for item in rooms.passages)
    return axis if has_door else None


def _select_axis_by_shape(rooms: RoomSurvey) -> Axis | None:
    """Return y or z if the mesh and its rooms are shorter along it, unless ribs explain that."""
    axis = _select_smaller(*rooms.extents[1:])
    if not axis or axis != _select_smaller(
        rooms.measure_headroom("y"), rooms.measure_headroom("z")
    ):
        return None
    is_flat = np.median(rooms.extents) > _MIN_FLAT_RATIO * rooms.extents["xyz".index(axis)]
    by_area = _select_smaller(rooms.facing_areas[2], rooms.facing_areas[1])
    return axis if is_flat or by_area in (axis, None) else None


def _select_smaller(y_value: float, z_value: float, ratio: float = _MIN_SIZE_RATIO) -> Axis | None:
    if z_value > ratio * y_value:
        return "y"
    return "z" if y_value > ratio * z_value else None
