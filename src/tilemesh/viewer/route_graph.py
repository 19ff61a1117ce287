"""The graph of positions that a body can occupy, and shortest paths on it.

A node is a free cell with enough headroom: for a person, one directly above a surface that
supports all of it. A body of `span` cells occupies the square of nodes whose minimum corner is
its anchor node. Lengths and heights are in cells.
"""

import heapq
import math
from typing import Final, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from tilemesh.protocol.geometry import CELL_FREE
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.volume import MAX_GRADE, find_run_end, probe_ceiling, probe_floor

_MAX_SIZE: Final = 255
_HEADINGS: Final = ((1, 0), (-1, 0), (0, 1), (0, -1), (1, 1), (1, -1), (-1, 1), (-1, -1))
_EDGE_COST: Final = 1.5
"""Extra cost per length next to an obstacle or a drop, so that routes keep their distance."""
_CLIMB_COST: Final = 3.0
"""Extra cost per height that a person climbs, so that routes go around rubble."""


class RouteGraph(NamedTuple):
    floors: NDArray[np.float32]
    """(x, y, z) height of the body's underside at each node; NaN for other cells."""
    ceilings: NDArray[np.float32]
    sizes: NDArray[np.uint8]
    """Side of the largest square of connected nodes that each node anchors."""
    height: float
    is_walking: bool


def load_route_kernels() -> None:
    """Compile the kernels, or load them from Numba's cache, by routing through a single cell."""
    cells = np.full((1, 1, 1), CELL_FREE, np.uint8)
    graph = build_graph(
        cells, np.zeros((PIXELS_PER_CELL, PIXELS_PER_CELL, 1, 2), np.uint8), 1.0, False
    )
    search_paths(graph, 1, np.zeros(1, np.int64), np.zeros(1), np.ones(cells.shape, np.bool_))
    measure_width(graph, 0, 0, 0, 1, 1)


@njit(cache=True, nogil=True)
def build_graph(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], height: float, is_walking: bool
) -> RouteGraph:
    graph = RouteGraph(
        np.full(cells.shape, np.nan, np.float32),
        np.zeros(cells.shape, np.float32),
        np.zeros(cells.shape, np.uint8),
        height,
        is_walking,
    )
    for x in range(cells.shape[0] - 1, -1, -1):
        for y in range(cells.shape[1] - 1, -1, -1):
            column, layer = cells[x, y], 0
            while layer < len(column):
                end_layer = find_run_end(column, layer)
                if end_layer > layer and is_walking:
                    floor, ceiling = _probe_support(column, crossings, x, y, layer, end_layer)
                    if not _is_beside_drop(cells, crossings, x, y, layer):
                        _add_node(graph, x, y, layer, floor, ceiling)
                else:
                    for z in range(layer, end_layer):
                        _add_node(graph, x, y, z, float(z), float(end_layer))
                layer = end_layer + 1
    return graph


@njit(cache=True, nogil=True)
def _probe_support(
    column: NDArray[np.uint8], crossings: NDArray[np.uint8], x: int, y: int, layer: int, end: int
) -> tuple[float, float]:
    """Return the floor and ceiling of a run of free cells; NaN unless every probe has support."""
    lowest, highest, total, ceiling = math.inf, -math.inf, 0.0, math.inf
    for i in range(x * PIXELS_PER_CELL, (x + 1) * PIXELS_PER_CELL):
        for j in range(y * PIXELS_PER_CELL, (y + 1) * PIXELS_PER_CELL):
            floor, free_layer = probe_floor(column, crossings[i, j], layer, layer - 2)
            if math.isnan(floor) or free_layer < layer:
                return math.nan, 0.0
            lowest, highest, total = min(lowest, floor), max(highest, floor), total + floor
            ceiling = min(ceiling, probe_ceiling(column, crossings[i, j], end))
    return (total / PIXELS_PER_CELL**2 if highest - lowest <= MAX_GRADE else math.nan), ceiling


@njit(cache=True, nogil=True)
def _is_beside_drop(
    cells: NDArray[np.uint8], crossings: NDArray[np.uint8], x: int, y: int, layer: int
) -> bool:
    """Return whether a side of the cell borders a drop, which the mapped surface may overhang."""
    first_i, first_j = x * PIXELS_PER_CELL, y * PIXELS_PER_CELL
    for dx, dy in _HEADINGS[:4]:
        if not (0 <= x + dx < cells.shape[0] and 0 <= y + dy < cells.shape[1]):
            continue
        column = cells[x + dx, y + dy]
        is_drop = column[layer] == CELL_FREE
        for offset in range(PIXELS_PER_CELL):
            i = first_i + (offset if dx == 0 else -1 if dx < 0 else PIXELS_PER_CELL)
            j = first_j + (offset if dy == 0 else -1 if dy < 0 else PIXELS_PER_CELL)
            floor, free_layer = probe_floor(column, crossings[i, j], layer, layer - 2)
            is_drop &= math.isnan(floor) and free_layer < layer
        if is_drop:
            return True
    return False


@njit(cache=True, nogil=True, inline="always")
def _add_node(graph: RouteGraph, x: int, y: int, z: int, floor: float, ceiling: float) -> None:
    """Nodes at greater x, and at equal x and greater y, must have been added."""
    if not ceiling - floor >= graph.height:
        return
    graph.floors[x, y, z], graph.ceilings[x, y, z] = floor, ceiling
    size = _MAX_SIZE - 1
    for dx, dy in ((1, 0), (0, 1), (1, 1)):
        neighbor = _find_neighbor(graph, x, y, z, dx, dy)
        size = min(size, graph.sizes[x + dx, y + dy, neighbor]) if neighbor >= 0 else 0
    graph.sizes[x, y, z] = size + 1


@njit(cache=True, nogil=True, inline="always")
def _find_neighbor(graph: RouteGraph, x: int, y: int, z: int, dx: int, dy: int) -> int:
    """Return the layer of the node that continues node (x, y, z) in an adjacent column, or -1."""
    shape = graph.sizes.shape
    result = -1
    if 0 <= x + dx < shape[0] and 0 <= y + dy < shape[1]:
        if graph.is_walking:
            floor, ceiling = graph.floors[x, y, z], graph.ceilings[x, y, z]
            max_rise = MAX_GRADE * math.sqrt(dx * dx + dy * dy)
            for layer in range(max(z - 2, 0), min(z + 3, shape[2])):
                other = graph.floors[x + dx, y + dy, layer]
                opening = min(ceiling, graph.ceilings[x + dx, y + dy, layer]) - max(floor, other)
                if abs(other - floor) <= max_rise and opening >= graph.height:
                    result = layer
        elif graph.sizes[x + dx, y + dy, z]:
            result = z
    return result


@njit(cache=True, nogil=True, inline="always")
def _get_size(graph: RouteGraph, x: int, y: int, z: int, dx: int, dy: int) -> int:
    layer = _find_neighbor(graph, x, y, z, dx, dy)
    return int(graph.sizes[x + dx, y + dy, layer]) if layer >= 0 else 0


@njit(cache=True, nogil=True)
def measure_width(graph: RouteGraph, x: int, y: int, z: int, span: int, limit: int) -> int:
    """Return the side, up to `limit`, of the largest square of nodes that contains the body."""
    width, row_layer = span, z
    for dx in range(limit - span + 1):
        layer = row_layer
        for dy in range(limit - span + 1):
            size = min(int(graph.sizes[x - dx, y - dy, layer]), limit)
            if size >= span + max(dx, dy):
                width = max(width, size)
            layer = _find_neighbor(graph, x - dx, y - dy, layer, 0, -1)
            if layer < 0:
                break
        row_layer = _find_neighbor(graph, x - dx, y, row_layer, -1, 0)
        if row_layer < 0:
            break
    return width


@njit(cache=True, nogil=True, inline="always")
def _get_unit_cost(graph: RouteGraph, x: int, y: int, z: int, span: int) -> float:
    cost = 1.0 if _get_size(graph, x, y, z, -1, -1) >= span + 2 else 1.0 + _EDGE_COST
    if not graph.is_walking:
        is_inside = 0 < z < graph.sizes.shape[2] - 1
        if not (is_inside and min(graph.sizes[x, y, z - 1], graph.sizes[x, y, z + 1]) >= span):
            cost += _EDGE_COST
    return cost


@njit(cache=True, nogil=True)
def search_paths(
    graph: RouteGraph,
    span: int,
    sources: NDArray[np.int64],
    source_costs: NDArray[np.float64],
    is_goal: NDArray[np.bool_],
) -> tuple[int, NDArray[np.int32]]:
    """Run Dijkstra's algorithm from the flat node indices `sources` to the nearest goal.

    Returns that goal or -1, and each node's predecessor: itself for a source, -1 if unreached.
    """
    _, row_count, layer_count = graph.sizes.shape
    costs = np.full(graph.sizes.size, np.inf)
    parents = np.full(graph.sizes.size, -1, np.int32)
    queue = [(source_costs[i], sources[i]) for i in range(len(sources))]
    for cost, node in queue:
        costs[node], parents[node] = cost, node
    heapq.heapify(queue)
    while queue:
        cost, node = heapq.heappop(queue)
        if cost > costs[node]:
            continue
        x, y, z = (
            node // (row_count * layer_count),
            node // layer_count % row_count,
            node % layer_count,
        )
        if is_goal[x, y, z]:
            return node, parents
        unit_cost = _get_unit_cost(graph, x, y, z, span)
        for move in range(len(_HEADINGS) + (0 if graph.is_walking else 2)):
            dx, dy, layer = _find_move(graph, x, y, z, span, move)
            if layer < 0:
                continue
            rise = abs(graph.floors[x + dx, y + dy, layer] - graph.floors[x, y, z])
            step = math.sqrt(dx * dx + dy * dy) + rise * (_CLIMB_COST if graph.is_walking else 1.0)
            neighbor = ((x + dx) * row_count + y + dy) * layer_count + layer
            if cost + step * unit_cost < costs[neighbor]:
                costs[neighbor], parents[neighbor] = cost + step * unit_cost, node
                heapq.heappush(queue, (costs[neighbor], neighbor))
    return -1, parents


@njit(cache=True, nogil=True, inline="always")
def _find_move(
    graph: RouteGraph, x: int, y: int, z: int, span: int, move: int
) -> tuple[int, int, int]:
    """Return dx, dy and the new layer (-1 if blocked) of a heading or, after those, of a climb."""
    if move < len(_HEADINGS):
        dx, dy = _HEADINGS[move]
        layer = _find_neighbor(graph, x, y, z, dx, dy)
    else:
        dx, dy = 0, 0
        layer = z + 1 if move == len(_HEADINGS) else z - 1
    is_open = 0 <= layer < graph.sizes.shape[2] and graph.sizes[x + dx, y + dy, layer] >= span
    if is_open and dx and dy:
        is_open = min(_get_size(graph, x, y, z, dx, 0), _get_size(graph, x, y, z, 0, dy)) >= span
    return dx, dy, layer if is_open else -1
