"""Floor plans as ROS map_server occupancy maps: one PGM image and one YAML file per floor."""

import re
from pathlib import Path
from typing import Final

import numpy as np
import yaml
from numpy.typing import NDArray
from PIL import Image
from scipy import ndimage

from tilemesh.model.verification.layer import Verdict
from tilemesh.viewer.exports.content import ExportContent, get_floor_stem, measure_deck_height
from tilemesh.viewer.floor_plan import WALKABLE_SPACES, FloorPlan, Space, mark_level_pixels

_FREE: Final = 254
_OCCUPIED: Final = 0
_UNKNOWN: Final = 205
_MAX_WHEEL_STEP_M: Final = 0.1
"""The most by which the ground rises within 3 x 3 pixels of a free one."""
_MAX_WHEEL_SLOPE_M: Final = 0.13
"""The same within 5 x 5 pixels, over which the model can spread a kerb."""
_MAX_PARTIAL_STEP_M: Final = 0.05
"""Ground that stays this near to the floor's median height is level, whatever lies beside it."""
_MAX_STRAY_PATCH_M: Final = 0.3
_MIN_UPSTAND_PIXELS: Final = 3
"""Noisy normals leave upright patches on bare floor, nearly all in smaller groups than this."""
_NEIGHBORS: Final = np.ones((3, 3), bool)


class _Dumper(yaml.SafeDumper):
    """Also quotes text that only a YAML 1.2 reader would parse as a number, such as `1e3`."""


_Dumper.add_implicit_resolver(
    "tag:yaml.org,2002:float", re.compile(r"[-+]?\.?[0-9]"), list("-+.0123456789")
)


def mark_drivable_pixels(plan: FloorPlan) -> NDArray[np.bool_]:
    """Mark the verified ground for a robot, which climbs no step or slope."""
    return np.asarray(
        _mark_level_ground(plan) & np.isin(plan.verdicts, (Verdict.FLAT, Verdict.LOW))
    )


def _mark_level_ground(plan: FloorPlan) -> NDArray[np.bool_]:
    is_walkable = np.isin(plan.spaces, WALKABLE_SPACES)
    # The model spreads a kerb's height over the pixels on both sides of it.
    highest_m = ndimage.maximum_filter(np.where(is_walkable, plan.elevation_m, -np.inf), 3)
    lowest_m = ndimage.minimum_filter(np.where(is_walkable, plan.elevation_m, np.inf), 3)
    is_step = highest_m - lowest_m > _MAX_WHEEL_STEP_M
    # A beam that falls on verified floor can be mapped from too far for a new verdict.
    rises_m = np.where(is_walkable, plan.elevation_m + plan.obstacle_m - lowest_m, 0)
    is_step |= _mark_upstands(rises_m) | (plan.obstacle_m > _MAX_STRAY_PATCH_M)
    is_gentle = is_walkable & ~is_step
    is_smooth = is_gentle & mark_level_pixels(plan.elevation_m)
    if not is_smooth.any():
        return np.asarray(is_smooth)
    median_m = np.quantile(plan.elevation_m[is_smooth], 0.5, method="lower")
    is_rising = (highest_m - lowest_m > _MAX_PARTIAL_STEP_M) & (
        highest_m - median_m > _MAX_WHEEL_STEP_M
    )
    is_smooth &= ~(is_rising & ndimage.maximum_filter(plan.spaces == Space.UNKNOWN, 3))
    ranges_m = ndimage.maximum_filter(np.where(is_gentle, plan.elevation_m, -np.inf), 5)
    ranges_m -= ndimage.minimum_filter(np.where(is_gentle, plan.elevation_m, np.inf), 5)
    is_flat = np.maximum(highest_m - median_m, median_m - lowest_m) <= _MAX_PARTIAL_STEP_M
    is_smooth &= (ranges_m <= _MAX_WHEEL_SLOPE_M) | is_flat
    # Steps surround the top of a low obstacle and the bottom of a trench.
    offsets_m = np.abs(plan.elevation_m - median_m)
    is_floor = is_smooth & (offsets_m <= _MAX_WHEEL_STEP_M)
    return np.asarray(ndimage.binary_propagation(is_floor, mask=is_smooth))


def _mark_upstands(rises_m: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Mark the low, thin obstacles between probe lines, but not the model's stray patches.

    The mapped side of a low beam has gaps, so a group continues across one pixel.
    """
    is_upright = rises_m > _MAX_WHEEL_STEP_M
    labels = ndimage.label(ndimage.maximum_filter(is_upright, 2), _NEIGHBORS)[0]
    counts = np.bincount(labels.ravel(), is_upright.ravel())
    is_upstand = is_upright & (counts[labels] >= _MIN_UPSTAND_PIXELS)
    parts, part_count = ndimage.label(is_upstand, _NEIGHBORS)
    first_parts = ndimage.minimum_filter(np.where(is_upstand, parts, part_count), 3)
    is_between_parts = first_parts < ndimage.maximum_filter(parts, 3)
    return np.asarray(is_upstand | is_between_parts)


def write_occupancy_maps(content: ExportContent, path: Path) -> None:
    origin = content.map.grid.origin
    for floor in content.floors_and_decks:
        stem = get_floor_stem(content, path, floor)
        plan = content.map.get_floor_plan(content.snapshot, floor)
        is_unknown = (plan.spaces == Space.UNKNOWN) | (
            plan.is_unverified & _mark_level_ground(plan)
        )
        gray_levels = np.where(is_unknown, _UNKNOWN, _OCCUPIED).astype(np.uint8)
        gray_levels[mark_drivable_pixels(plan)] = _FREE
        Image.fromarray(gray_levels.T[::-1]).save(path.with_name(f"{stem}.pgm"))
        description = {
            "image": f"{stem}.pgm",
            "mode": "trinary",
            "resolution": plan.pixel_m,
            "origin": [float(origin[0]), float(origin[1]), 0.0],
            "negate": 0,
            "occupied_thresh": 0.65,
            "free_thresh": 0.196,
            "floor": floor.index,
            **({"deck_height_m": measure_deck_height(content, floor)} if floor.deck else {}),
            "floor_level_m": floor.level_m,
            **content.create_metadata(floor.index),
        }
        text = yaml.dump(
            description,
            Dumper=_Dumper,
            sort_keys=False,
            default_flow_style=None,
            allow_unicode=True,
        )
        path.with_name(f"{stem}.yaml").write_text(text, encoding="utf-8")
