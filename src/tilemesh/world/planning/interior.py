"""Tells a mesh's interior from the outdoors and from the earth, on a voxel grid.

A mesh has no solid ground, so the space beneath terrain or a climbing tunnel looks like a room
without a floor. It counts as underground if the surface above it leads to an interior floor or
surrounds the building, and rests on neither walls nor columns.
"""

import itertools
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.world.arrays import IndexArray

Mask = NDArray[np.bool_]

_MAX_DOOR_WIDTH_M: Final = 2.5
_MAX_FLOOR_HOLE_M: Final = 1.0
_MAX_STEP_M: Final = 1.0
_MIN_WALL_HEIGHT_M: Final = 0.5
_MIN_WALLED_SHARE: Final = 0.6
"""Of a region's outline. A basement's walls are less than half of its terrain's outline."""
_MIN_SUPPORT_COUNT: Final = 4
"""A surface on this many separate columns or walls is a roof."""
_MIN_GROUND_AREA_M2: Final = 2.0
_MIN_TERRAIN_AREA_M2: Final = 20.0
"""A smaller surface is a ledge or a fallen slab."""


class Enclosure(NamedTuple):
    interior: Mask
    """The free voxels that have a surface above them or on all sides, and are not underground."""
    underground: Mask
    terrain_layers: IndexArray
    """[x, y]: the first free layer above earth or an open surface that leads indoors, or 0."""


def classify_enclosure(surface: Mask, free: Mask, voxel_m: float) -> Enclosure:
    # Closing restores the lines of sight through the doors of a room that has no roof.
    window = (round(_MAX_DOOR_WIDTH_M / voxel_m) | 1,) * 2 + (1,)
    enclosed = count_walls(surface) == 4
    enclosed |= ndimage.grey_closing(enclosed, window, mode="constant")
    covered = _find_occluded_voxels(surface, 2, -1)
    interior = free & (enclosed | covered)
    ground_layer = int(free.any(axis=(0, 1)).argmax())
    step_layers = round(_MAX_STEP_M / voxel_m)
    walkways = _find_walkways(surface, free, interior, step_layers)

    is_supported = free & _find_occluded_voxels(surface, 2, 1)
    lowest_layers = is_supported.argmax(axis=2)
    is_ground = (lowest_layers > 0) & (lowest_layers <= ground_layer + step_layers)
    has_earth = _find_earth(surface, _select_layers(walkways, lowest_layers), ground_layer, voxel_m)
    has_earth &= is_ground.sum() * voxel_m**2 >= _MIN_GROUND_AREA_M2  # Else a slab is missing.
    underground = np.arange(free.shape[2]) < (lowest_layers * has_earth)[..., None]

    top_layers = (is_supported & ~covered).argmax(axis=2)
    top_layers *= _select_layers(walkways, top_layers)
    return Enclosure(
        interior & ~underground, underground, np.where(has_earth, lowest_layers, top_layers)
    )


def count_walls(surface: Mask) -> NDArray[np.uint8]:
    """Return in how many of the four horizontal directions each voxel has a surface."""
    counts = np.zeros(surface.shape, np.uint8)
    for axis, step in itertools.product((0, 1), (1, -1)):
        counts += _find_occluded_voxels(surface, axis, step)
    return counts


def find_outline(columns: Mask) -> Mask:
    return np.asarray(columns & ~ndimage.binary_erosion(columns))


def _find_occluded_voxels(surface: Mask, axis: int, step: int) -> Mask:
    order = (slice(None),) * axis + (slice(None, None, step),)
    occluded: Mask = np.logical_or.accumulate(surface[order], axis)[order]
    return occluded


def _select_layers(voxels: Mask, layers: IndexArray) -> Mask:
    return np.take_along_axis(voxels, layers[..., None], 2)[..., 0]


def _find_walkways(surface: Mask, free: Mask, interior: Mask, step_layers: int) -> Mask:
    """Return the voxels just above the surfaces that lead to an interior floor."""
    is_near_floor = np.zeros_like(surface)
    for height in range(1, step_layers + 2):
        is_near_floor[:, :, height:] |= surface[:, :, :-height]
    labels = ndimage.label(is_near_floor & free)[0]
    return np.isin(labels, np.unique(labels[interior & is_near_floor]))


def _find_earth(surface: Mask, leads_indoors: Mask, ground_layer: int, voxel_m: float) -> Mask:
    """Return the columns that have earth between the ground and their lowest surface."""
    layer_count = surface.shape[2]
    lowest_layers = np.where(surface.any(axis=2), surface.argmax(axis=2), layer_count)
    lowest_layers = ndimage.grey_opening(lowest_layers, round(_MAX_FLOOR_HOLE_M / voxel_m) | 1)
    is_floorless = (lowest_layers > ground_layer) & (lowest_layers < layer_count)
    regions, region_count = ndimage.label(is_floorless)
    is_outline = find_outline(is_floorless)
    drops_m = (lowest_layers - ndimage.minimum_filter(lowest_layers, 3)) * voxel_m
    is_wall = drops_m >= _MIN_WALL_HEIGHT_M
    votes = is_wall[is_outline] - _MIN_WALLED_SHARE
    is_earth = np.bincount(regions[is_outline], votes, region_count + 1) < 0
    rim_regions = regions[find_outline(lowest_layers < layer_count)]
    surrounds = 2 * np.bincount(rim_regions, minlength=region_count + 1) > len(rim_regions)
    is_earth &= surrounds | (np.bincount(regions.ravel(), leads_indoors.ravel() - 0.5) > 0)
    supports = ndimage.maximum_filter(ndimage.label(lowest_layers <= ground_layer)[0], 3)
    is_contact = is_outline & is_wall & (supports > 0)
    contacts = np.unique([regions[is_contact], supports[is_contact]], axis=1)
    is_earth &= np.bincount(contacts[0], minlength=region_count + 1) < _MIN_SUPPORT_COUNT
    is_earth &= np.bincount(regions.ravel()) * voxel_m**2 >= _MIN_TERRAIN_AREA_M2
    return np.asarray(is_earth[regions])
