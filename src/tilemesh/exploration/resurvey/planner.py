"""Plans the tours of a later sortie from a map's cells."""

import itertools
from typing import Final

import numpy as np

from tilemesh.exploration.arrays import Mask
from tilemesh.exploration.resurvey.assignment import ViewpointGraph, assign_viewpoints
from tilemesh.exploration.resurvey.flight_grid import FlightGrid
from tilemesh.exploration.resurvey.tour import WAYPOINT
from tilemesh.exploration.resurvey.viewpoints import Camera, list_candidates, select_viewpoints
from tilemesh.exploration.sectors import create_sector_grid
from tilemesh.model.kernel import Bytes
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED
from tilemesh.protocol.mission import MissionPlan

_MAX_START_DISTANCE_M: Final = 4.0
"""From the entrance to the nearest free cell. A map that is farther away gives no tours."""
_MIN_REACHABLE_SHARE: Final = 0.8
"""Of the free cells indoors. With less, the cells close narrow doors or stairs, and tours would
only keep the scouts from the rooms behind those."""
_WAYPOINT_STEP: Final = 4
_MATCH_FLIGHT_M: Final = 12.0
"""A scout's pose is verified after about this flight, if it stays on the entrance's floor."""


def plan_tours(
    plan: MissionPlan, cells: Bytes, is_target: Mask, camera: Camera
) -> tuple[tuple[bytes, ...], float]:
    """Return each scout's tour, and the seconds from the launch until all have ended.

    `cells` is the map as [x, y, z], and `is_target` marks the cells whose surface is to be seen.
    """
    grid, cell_m = FlightGrid(cells), plan.grid.cell_m
    free_cells = np.flatnonzero(grid.cells == CELL_FREE)
    offsets_m = (grid.locate_cells(free_cells) + 0.5) * cell_m + plan.grid.origin - plan.entrance
    distances_m = np.linalg.norm(offsets_m, axis=1)
    if distances_m.min(initial=np.inf) > _MAX_START_DISTANCE_M:
        return (), 0.0
    start, layers = free_cells[[distances_m.argmin()]], _list_layers(plan, cells.shape[2])
    start_layer = next(layer for layer in layers if grid.locate_cells(start)[0, 2] in layer)
    from_entrance = grid.find_flights(start, start_layer)
    lengths = from_entrance.lengths
    match_length = min(_MATCH_FLIGHT_M / cell_m, float(lengths[lengths < np.inf].max()))
    from_match = grid.find_flights(np.flatnonzero(np.abs(lengths - match_length) < 1))
    is_reachable = np.isfinite(from_match.lengths).reshape(grid.cells.shape)
    if plan.sortie.region is None:  # The exploration after the tours takes the outdoors.
        is_indoors = _mark_indoor_cells(grid.cells)
        is_reachable &= is_indoors
        if is_reachable.sum() < _MIN_REACHABLE_SHARE * is_indoors.sum():
            return (), 0.0
    candidates = list_candidates(grid, is_reachable, layers)
    viewpoints = select_viewpoints(grid, candidates, np.pad(is_target, 1), camera, cell_m)
    if not len(viewpoints):
        return (), 0.0
    graph, cells_per_s = ViewpointGraph(grid, viewpoints), plan.navigation.speed_m_s / cell_m
    delays = [
        cells_per_s * (plan.get_launch_time_s(n) - plan.sortie.start_s) for n in plan.scout_ids
    ]
    first_lengths = match_length + from_match.lengths[viewpoints].astype(np.float64)
    orders, length = assign_viewpoints(graph, first_lengths, delays)
    tours = []
    for order in orders:
        legs = [from_match.trace_path(int(viewpoints[n]))[::-1] for n in order[:1]]
        legs[:0] = [from_entrance.trace_path(leg[0])[::-1] for leg in legs]
        legs += itertools.starmap(graph.trace_path, itertools.pairwise(order))
        tours.append(b"".join(_encode_leg(grid, leg) for leg in legs))
    return tuple(tours), length / cells_per_s


def _mark_indoor_cells(cells: Bytes) -> Mask:
    """Return the free cells that have surface above them."""
    is_covered = np.logical_or.accumulate((cells == CELL_OCCUPIED)[..., ::-1], axis=2)[..., ::-1]
    return np.asarray(is_covered & (cells == CELL_FREE))


def _list_layers(plan: MissionPlan, height: int) -> list[range]:
    """Return the cells' z indices of each layer of sectors."""
    sectors = create_sector_grid(plan)
    edges = np.round(sectors.layer_edges * sectors.voxel_m / plan.grid.cell_m).clip(0, height)
    return list(itertools.starmap(range, itertools.pairwise(edges.astype(int).tolist())))


def _encode_leg(grid: FlightGrid, cells: list[int]) -> bytes:
    waypoints = np.zeros(len(cells := cells[::-_WAYPOINT_STEP][::-1]), WAYPOINT)
    waypoints["cell"], waypoints["is_leg_end"][-1] = grid.locate_cells(cells), True
    return waypoints.tobytes()
