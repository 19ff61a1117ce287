"""Finds where a delta would close a hole of its base that is too small to hold free cells."""

from typing import Final

import numpy as np

from tilemesh.kernels import compile_kernel
from tilemesh.model.field.layout import (
    AXIS_DOWN,
    AXIS_UP,
    CELL_COUNT,
    FIRST_LEVEL_DIRECTION,
    FIRST_LEVEL_SITE,
    NEIGHBORS,
    NO_SITE,
    PATCH_COUNT,
    SITE_COUNT,
    get_adjacent_patch,
)
from tilemesh.model.field.site_codes import MASK
from tilemesh.model.kernel import Bytes, Codes, Integers, as_int
from tilemesh.protocol.geometry import CELL_FREE

SITE_OPERATIONS: Final = 1500

_MAX_WIDTH_PATCHES: Final = 6


@compile_kernel
def _has_wall(codes: Codes, site: int) -> bool:
    """Return whether the cell of `site` holds a wall site."""
    has_wall = False
    for direction in range(FIRST_LEVEL_DIRECTION):
        has_wall |= codes[direction * CELL_COUNT + site % CELL_COUNT, MASK] != 0
    return has_wall and site != NO_SITE


@compile_kernel
def _has_hole_evidence(codes: Codes, cells: Bytes, site: int) -> bool:
    """Return whether the cell of the level `site` is free, or has a wall that ends at it."""
    back, front = as_int(NEIGHBORS[site, AXIS_DOWN]), as_int(NEIGHBORS[site, AXIS_UP])
    if site // CELL_COUNT & 1:
        back, front = front, back
    has_rim = (_has_wall(codes, site) or _has_wall(codes, back)) and not _has_wall(codes, front)
    return has_rim or bool(cells[site % CELL_COUNT] == CELL_FREE)


@compile_kernel
def _is_in_hole(codes: Codes, cells: Bytes, site: int, patch: int) -> bool:
    """Return whether floor, or at most two tile borders, enclose a patch with a hole's evidence."""
    has_evidence, border_count, max_width = _has_hole_evidence(codes, cells, site), 0, 0
    for u_step, v_step in ((-1, 0), (1, 0), (0, -1), (0, 1)):
        other_site, other_patch, width = site, patch, 0
        while other_site != NO_SITE and not codes[other_site, MASK] >> other_patch & 1:
            if (width := width + 1) > _MAX_WIDTH_PATCHES:
                return False
            other_site, other_patch = get_adjacent_patch(other_site, other_patch, u_step, v_step)
        max_width = max(max_width, width)
        border_count += other_site == NO_SITE
        has_evidence |= other_site != NO_SITE and _has_hole_evidence(codes, cells, other_site)
    return has_evidence and border_count <= 2 and max_width > 1  # One patch is no hole.


@compile_kernel
def find_closed_holes(delta: Codes, base: Codes, base_cells: Bytes) -> Integers:
    """Return the cells in which `delta` adds level surface to a small hole of `base`."""
    is_closed = np.zeros(CELL_COUNT, np.bool_)
    for site in range(FIRST_LEVEL_SITE, SITE_COUNT):
        cell = site % CELL_COUNT
        for patch in range(PATCH_COUNT):
            if not delta[site, MASK] >> patch & 1 or is_closed[cell]:
                continue
            for face in (FIRST_LEVEL_SITE + cell, FIRST_LEVEL_SITE + CELL_COUNT + cell):
                below, above = as_int(NEIGHBORS[face, AXIS_DOWN]), as_int(NEIGHBORS[face, AXIS_UP])
                for other in (face, below, above):
                    if not base[other, MASK] >> patch & 1:
                        is_closed[cell] |= _is_in_hole(base, base_cells, other, patch)
    return np.flatnonzero(is_closed)
