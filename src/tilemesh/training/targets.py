"""Measures the decoder's training targets: the true surface at each patch of a tile."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.model.appearance.texture import RGB_FROM_YCOCG
from tilemesh.model.field.layout import CELL_COUNT, PATCH_COUNT
from tilemesh.model.surface import decoder
from tilemesh.model.surface.decoder import Patches
from tilemesh.protocol.geometry import TileGrid
from tilemesh.world.raycast import RayCaster

_PROBES_PER_SIDE: Final = 5
_PROBE_LATTICE: Final = (
    np.indices((_PROBES_PER_SIDE,) * 2).reshape(2, -1).T + 0.5
) / _PROBES_PER_SIDE - 0.5
_PROBE_CELLS: Final = 0.5
"""A probe searches for the true surface this far in front of and behind a patch."""
_MIN_HIT_COUNT: Final = 3


def measure_targets(
    patches: Patches, caster: RayCaster, grid: TileGrid, tile: int
) -> NDArray[np.float32]:
    """Return each patch's plane, trims and colour change; NaN where there is no target."""
    offsets, faces = _cast_probes(patches, caster, grid, tile)
    is_hit = np.abs(offsets) < _PROBE_CELLS
    design = np.column_stack([np.ones(len(_PROBE_LATTICE)), _PROBE_LATTICE])
    normal_matrices = np.einsum("ps,si,sj->pij", is_hit, design, design) + 0.05 * np.eye(3)
    planes = np.linalg.solve(normal_matrices, (np.where(is_hit, offsets, 0) @ design)[..., None])
    rows = is_hit.reshape(-1, _PROBES_PER_SIDE, _PROBES_PER_SIDE)
    trims = [
        np.minimum((np.cumsum(hits, axis=1) == 0).mean(axis=1), decoder.MAX_TRIM)
        for along in (rows.mean(axis=2) > 0.3, rows.mean(axis=1) > 0.3)
        for hits in (along, along[:, ::-1])
    ]
    colors = (caster.building.face_colors[faces] - 128.0) @ np.linalg.inv(RGB_FROM_YCOCG)
    color_sums = np.einsum("ps,psc->pc", is_hit, colors.reshape(len(is_hit), -1, 3))
    mean_colors = color_sums / np.maximum(is_hit.sum(axis=1), 1)[:, None]
    color_changes = (mean_colors - patches.colors) / decoder.COLOR_SCALE
    targets = np.column_stack([planes[..., 0], *trims, color_changes]).astype(np.float32)
    is_unmatched = is_hit.sum(axis=1) < _MIN_HIT_COUNT
    targets[is_unmatched, : decoder.TRIMS] = targets[is_unmatched, decoder.COLORS :] = np.nan
    is_closed = patches.inputs[:, decoder.OPEN_EDGES : decoder.OPEN_EDGES + 4] == 0
    targets[:, decoder.TRIMS : decoder.COLORS][is_closed] = np.nan
    return targets


def _cast_probes(
    patches: Patches, caster: RayCaster, grid: TileGrid, tile: int
) -> tuple[NDArray[np.floating], NDArray[np.int32]]:
    """Return the (patch, probe) offsets of the true surface in cells, and the flat face indices."""
    axes, is_negative = np.divmod(patches.keys // (PATCH_COUNT * CELL_COUNT), 2)
    frames = np.eye(3)[(axes[:, None] + np.arange(3)) % 3]  # (patch, local axis, world axis)
    normals = frames[:, 0] * (1 - 2 * is_negative)[:, None]
    centers = np.einsum("pl,plw->pw", patches.centers, frames) + _PROBE_CELLS * normals
    origins = centers[:, None] + np.einsum("sl,plw->psw", _PROBE_LATTICE / 2, frames[:, 1:])
    distances_m, faces = caster.cast(
        origins.reshape(-1, 3) * grid.cell_m + grid.get_tile_origin(tile),
        np.repeat(-normals, len(_PROBE_LATTICE), axis=0),
    )
    return _PROBE_CELLS - distances_m.reshape(len(normals), -1) / grid.cell_m, faces
