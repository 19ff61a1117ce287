"""Tells obstacles from decks, for evidence whose order with a merged view is unknown.

An obstacle that is wrongly kept costs a detour, but a deck that is wrongly kept covers a hole.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from tilemesh.model.field.cell_sets import CellMask
from tilemesh.model.field.layout import (
    CELL_COUNT,
    FIRST_LEVEL_DIRECTION,
    FIRST_LEVEL_SITE,
    PATCH_COUNT,
    get_direction_sign,
)
from tilemesh.model.field.site_codes import MASK, SiteCodes
from tilemesh.model.kernel import Records
from tilemesh.protocol.geometry import TILE_CELLS

_MAX_OBSTACLE_HEIGHT_CELLS: Final = 2
"""Level surface that is higher above a floor may be another deck."""
_MIN_SIDE_DEPTH_CELLS: Final = 2
"""The sides of a block reach this far below its top, and the edge of a deck does not."""
_MIN_SIDE_COUNT: Final = 2
"""A deck can end on one wall."""
_LAYER_NEIGHBORS: Final = ndimage.generate_binary_structure(2, 1)[..., None]


def get_floor_masks(codes: SiteCodes) -> Records:
    """Return the patches that face up, by cell."""
    return codes.select_rows(FIRST_LEVEL_SITE + np.arange(CELL_COUNT))[:, MASK]


def find_obstacles(codes: SiteCodes, floor_masks: Records) -> NDArray[np.bool_]:
    """Flag the walls in `codes`, the tops of its blocks, and level sites just above `floor_masks`.

    `floor_masks` has patches by cell. An obstacle hides the floor under it, so cells that floor
    encloses count as floor.
    """
    column_masks, masks_below = floor_masks.reshape(TILE_CELLS), np.zeros(TILE_CELLS, np.int64)
    is_enclosed = ndimage.binary_fill_holes(column_masks, _LAYER_NEIGHBORS) & (column_masks == 0)
    is_hidden = ndimage.binary_dilation(is_enclosed, np.ones((3, 3, 1)))
    column_masks = np.where(is_hidden, 2**PATCH_COUNT - 1, column_masks)
    for height in range(1, _MAX_OBSTACLE_HEIGHT_CELLS + 1):
        masks_below[..., height:] |= column_masks[..., :-height]
    sites, cells = codes.sites, codes.sites % CELL_COUNT
    is_low = codes.select_rows(sites)[:, MASK] & masks_below.ravel()[cells] != 0
    is_low &= ~_find_decks(codes)[cells]
    return np.asarray((sites < FIRST_LEVEL_SITE) | is_low | _find_block_tops(codes)[cells])


def _build_volume(sites: Records) -> CellMask:
    """Return the cells of `sites` as a mask of shape `TILE_CELLS`."""
    return np.isin(np.arange(CELL_COUNT), sites % CELL_COUNT).reshape(TILE_CELLS)


def _list_border_labels(labels: Records) -> list[Records]:
    return [labels[0], labels[-1], labels[:, 0], labels[:, -1]]


def _find_decks(codes: SiteCodes) -> CellMask:
    """Flag the cells of level surface that reaches all four sides of the tile in one layer."""
    is_level = _build_volume(codes.sites[codes.sites >= FIRST_LEVEL_SITE])
    labels = ndimage.label(is_level, np.pad(_LAYER_NEIGHBORS, ((0, 0), (0, 0), (1, 1))))[0]
    is_spanning = [np.isin(labels, border) for border in _list_border_labels(labels)]
    return np.asarray(is_level & np.all(is_spanning, axis=0)).ravel()


def _find_sides(codes: SiteCodes, is_floor: CellMask, direction: int) -> CellMask:
    """Flag the floor cells at which a wall ends that faces `direction`, away from the floor.

    The walls of a shaft face their deck or pass it, and a deck overhangs its columns.
    """
    is_wall = _build_volume(codes.sites[codes.sites // CELL_COUNT == direction])
    step, depth = np.zeros(3, np.int64), _MIN_SIDE_DEPTH_CELLS
    step[direction // 2] = get_direction_sign(direction)
    layers = np.arange(TILE_CELLS[2])
    is_side = is_wall[..., layers - depth] & (layers >= depth)
    is_side &= ~is_wall.take(layers + depth, axis=2, mode="clip")
    is_side |= ndimage.shift(is_side, -step, order=0)
    return np.asarray(is_side & is_floor & ~ndimage.shift(is_floor, -step, order=0))


def _find_block_tops(codes: SiteCodes) -> CellMask:
    """Flag the cells of floor that has sides and ends within the tile: no route uses it."""
    is_floor = get_floor_masks(codes).reshape(TILE_CELLS) > 0
    labels = ndimage.label(is_floor, np.ones((3, 3, 3)))[0]
    side_counts = sum(
        np.isin(labels, labels[_find_sides(codes, is_floor, direction)])
        for direction in range(FIRST_LEVEL_DIRECTION)
    )
    is_top = side_counts >= _MIN_SIDE_COUNT
    for border in (*_list_border_labels(labels), labels[..., -1]):
        is_top &= ~np.isin(labels, border)
    return np.asarray(is_top & is_floor).ravel()
