"""The graph of positions that a body can occupy.

A drone's node is a free cell. A person's node is a pixel of surface under a run of free cells, and
its z index counts those runs from below. A body's position is its anchor, the minimum corner of
the square at its core. Heights are in metres above the grid's origin.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tilemesh.kernels import compile_inline_kernel, compile_inner_kernel, compile_kernel
from tilemesh.model.verification.layer import Verdict
from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED
from tilemesh.viewer.drops import is_drop
from tilemesh.viewer.route_surfaces import FLAT_TOLERANCE_M, MAX_STEP_M, find_surfaces
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.verification import find_verdict
from tilemesh.viewer.volume import (
    MAX_CLIMB_M,
    MIN_LOW_BARRIER_M,
    STEP_RADIUS_PIXELS,
    find_run_end,
    probe_floor,
)

MOVES: Final = (
    (1, 0),
    (0, 1),
    (-1, 0),
    (0, -1),
    (1, 1),
    (-1, 1),
    (-1, -1),
    (1, -1),
    (0, 0),
    (0, 0),
)
"""(dx, dy). Diagonal move 4 + i lies between moves i and i + 1, and the opposite of a horizontal
move m is m ^ 2. The last two fly up and down."""
PLUS_X, PLUS_Y, MINUS_X, MINUS_Y, PLUS_XY, _, MINUS_XY, _, UP, DOWN = range(len(MOVES))
NO_LINK: Final = -128
_MOVE_OFFSETS: Final = np.array(MOVES)
_MAX_SIZE: Final = 255
_MAX_GRADE: Final = 0.6
_GRADE_RUN_M: Final = 1.0
"""Over any run up to this, a person rises by at most MAX_STEP_M + _MAX_GRADE * run."""
_SURFACE_TOLERANCE_M: Final = 0.75
"""Adjacent pixels whose heights differ by more are on different surfaces."""
_FILTER_PASS_COUNT: Final = 2
_SIDE_HEIGHTS_M: Final = (0.55, 1.4)
_EDGE_EXTENSION_M: Final = 1.0
_TORSO_M: Final = (0.75, 0.3)
"""The part of a person from this far above the feet to this far below the top of the head."""
_MAX_EDGE_M: Final = 0.53
"""MAX_CLIMB_M, and the error of two mapped heights."""
_MIN_BARRIER_M: Final = 0.35
"""The patch of a riser ends less than this above its tread."""
_MAX_LOW_RAIL_M: Final = 0.72
"""A higher obstacle may be the jamb of a door, whose step has stray patches."""
_MAX_OBSTACLE_M: Final = 0.6
"""Surface this far above a pixel's floor is a railing or a wall, and less may be a riser."""


class RouteGraph(NamedTuple):
    floors: NDArray[np.float32]
    """(x, y, z) height of the body's underside at each node; NaN for other indices."""
    headrooms: NDArray[np.float32]
    """The least open height at each node and on its links."""
    links: NDArray[np.int8]
    """(x, y, z, move) the change of z that reaches the adjacent node, or NO_LINK."""
    sizes: NDArray[np.uint8]
    """Side of the largest square of linked nodes that each node anchors; 0 for other indices."""
    is_rough: NDArray[np.bool_]
    """Whether a node is on stairs, rubble or a steep slope."""
    is_inferred: NDArray[np.bool_]
    """Whether the map lacks a node's top, or the cell on it, so that plans do not show it."""
    spacing_m: float
    is_walking: bool


class Footprint(NamedTuple):
    """An octagon: the nodes within `rounding` moves along the axes from a square of `side`."""

    side: int
    rounding: int

    @property
    def span(self) -> int:
        return self.side + 2 * self.rounding


def build_graph(
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    cell_m: float,
    height_m: float,
    is_walking: bool,
) -> RouteGraph:
    """With `is_walking`, `cells` is the result of `refine_cells`."""
    height_m -= 1e-4
    spacing_m = cell_m / (PIXELS_PER_CELL if is_walking else 1)
    if is_walking:
        floors, ceilings, obstacles, is_inferred = find_surfaces(cells, crossings, cell_m)
        links, is_rough = _link_nodes(floors, True)
        rough_nodes = np.column_stack(np.unravel_index(np.flatnonzero(is_rough), floors.shape))
        for _ in range(_FILTER_PASS_COUNT):
            bottoms = floors = _filter_floors(floors, links, rough_nodes)
        _remove_obstructed_floors(
            floors, _open_floors(floors, links, rough_nodes), obstacles, links
        )
        _remove_rounded_edges(floors, links, rough_nodes)
        _unlink_steep_runs(floors, links, rough_nodes, spacing_m)
    else:
        floors, bottoms, ceilings = _find_free_cells(cells, cell_m, math.ceil(height_m / cell_m))
        links, is_rough = _link_nodes(floors, False)
        is_inferred = np.zeros_like(is_rough)
    headrooms = _unlink_low_openings(bottoms, ceilings, links, height_m)
    sizes = measure_squares(headrooms >= height_m, links)
    return RouteGraph(floors, headrooms, links, sizes, is_rough, is_inferred, spacing_m, is_walking)


@compile_kernel(nogil=True)
def _find_free_cells(cells: NDArray[np.uint8], cell_m: float, height: int) -> NDArray[np.float32]:
    """Return the bottom of each cell that starts `height` free cells, and both ends of its run."""
    heights = np.full((3, *cells.shape), np.nan, np.float32)
    for x, y in np.ndindex(cells.shape[:2]):
        layer = 0
        while layer < cells.shape[2]:
            end_layer = find_run_end(cells[x, y], layer)
            for z in range(layer, end_layer - max(height, 1) + 1):
                heights[0, x, y, z] = z * cell_m
                heights[1, x, y, z], heights[2, x, y, z] = layer * cell_m, end_layer * cell_m
            layer = end_layer + 1
    return heights


@compile_kernel(nogil=True)
def _link_nodes(
    floors: NDArray[np.float32], is_walking: bool
) -> tuple[NDArray[np.int8], NDArray[np.bool_]]:
    """Return the links, and whether each node has one that is not flat."""
    is_rough = np.zeros(floors.shape, np.bool_)
    column_count, row_count, layer_count = floors.shape
    links = np.full((column_count, row_count, layer_count, len(MOVES)), NO_LINK, np.int8)
    for x, y, z in np.ndindex(floors.shape):
        floor = floors[x, y, z]
        if math.isnan(floor):
            continue
        for move in range(UP):
            i, j = x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1]
            if not (0 <= i < column_count and 0 <= j < row_count):
                continue
            if abs(floors[i, j, z] - floor) <= FLAT_TOLERANCE_M:
                links[x, y, z, move] = 0
            elif is_walking:
                for k in range(layer_count):
                    rise = abs(floors[i, j, k] - floor)
                    if rise <= _SURFACE_TOLERANCE_M:
                        links[x, y, z, move] = k - z
                        is_rough[x, y, z] |= rise > FLAT_TOLERANCE_M
        if not is_walking and z > 0 and not math.isnan(floors[x, y, z - 1]):
            links[x, y, z, DOWN], links[x, y, z - 1, UP] = -1, 1
    return links, is_rough


@compile_kernel(nogil=True)
def _filter_floors(
    floors: NDArray[np.float32], links: NDArray[np.int8], nodes: NDArray[np.int64]
) -> NDArray[np.float32]:
    """Replace each node's floor by the median with its opposite pairs of neighbours.

    On stairs, single probes hit the tip of a riser, or pass through a tread that no camera saw.
    """
    filtered, values = floors.copy(), np.empty(UP + 1, np.float32)
    for row in range(len(nodes)):
        x, y, z = nodes[row, 0], nodes[row, 1], nodes[row, 2]
        values[0], count = floors[x, y, z], 1
        for move in range(UP):
            dz = links[x, y, z, move]
            if dz != NO_LINK and links[x, y, z, move ^ 2] != NO_LINK:
                value = floors[x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1], z + dz]
                index, count = count, count + 1  # An insertion sort, since np.median allocates.
                while index and values[index - 1] > value:
                    values[index] = values[index - 1]
                    index -= 1
                values[index] = value
        filtered[x, y, z] = values[count // 2]
    return filtered


@compile_kernel(nogil=True)
def _open_floors(
    floors: NDArray[np.float32], links: NDArray[np.int8], nodes: NDArray[np.int64]
) -> NDArray[np.float32]:
    """Return the morphological opening of `floors` at `nodes`, which removes narrow ridges.

    A probe line that meets a low rail takes it for the floor.
    """
    eroded, opened = floors.copy(), floors.copy()
    for row in range(len(nodes)):
        x, y, z = nodes[row, 0], nodes[row, 1], nodes[row, 2]
        eroded[x, y, z] = _measure_ground(floors, links, x, y, z, 1)[0]
    for row in range(len(nodes)):
        x, y, z = nodes[row, 0], nodes[row, 1], nodes[row, 2]
        opened[x, y, z] = min(floors[x, y, z], _measure_ground(eroded, links, x, y, z, 1)[1])
    return opened


@compile_kernel(nogil=True)
def _remove_obstructed_floors(
    floors: NDArray[np.float32],
    grounds: NDArray[np.float32],
    obstacles: NDArray[np.float32],
    links: NDArray[np.int8],
) -> None:
    """Remove the nodes under a wall, a rail, or a barrier on the edge of a step."""
    original, rail_nodes = floors.copy(), []
    may_be_rail = np.zeros(floors.shape, np.bool_)
    for x, y, z in np.ndindex(floors.shape):
        top, floor, adjacent_count = obstacles[x, y, z], floors[x, y, z], 0
        if not top - grounds[x, y, z] > MIN_LOW_BARRIER_M:
            continue
        for move in range(UP):
            dx, dy, dz = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1], links[x, y, z, move]
            if dz != NO_LINK:
                adjacent_count += obstacles[x + dx, y + dy, z + dz] > top - FLAT_TOLERANCE_M
        low, high = _measure_ground(original, links, x, y, z, 1)
        far_low, far_high = _measure_ground(grounds, links, x, y, z, STEP_RADIUS_PIXELS)
        if far_high - far_low < MAX_CLIMB_M:  # At most one step is near, and so no stairs.
            foot, tread = _measure_ground(grounds, links, x, y, z, 1)
            is_barrier = top - tread > MIN_LOW_BARRIER_M and top - foot > MAX_CLIMB_M
            is_barrier &= adjacent_count >= 1
            may_be_rail[x, y, z] = top - tread > MIN_LOW_BARRIER_M and top - foot > _MIN_BARRIER_M
            if is_barrier and top - foot < _MAX_LOW_RAIL_M:
                rail_nodes.append((x, y, z))
        else:
            is_barrier = top - high > _MIN_BARRIER_M and top - low >= _MAX_OBSTACLE_M
            is_barrier &= adjacent_count >= 2  # Treads have stray patches, but not in a line.
        if is_barrier or top - high > MAX_CLIMB_M or top - floor >= _MAX_OBSTACLE_M:
            floors[x, y, z] = np.nan
    # A low rail continues where the model has its top lower than MAX_CLIMB_M.
    while rail_nodes:
        x, y, z = rail_nodes.pop()
        for move in range(UP):
            dz = links[x, y, z, move]
            node = x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1], z + dz
            if dz != NO_LINK and may_be_rail[node] and not math.isnan(floors[node]):
                floors[node] = np.nan
                rail_nodes.append(node)


@compile_inline_kernel
def _measure_ground(
    floors: NDArray[np.float32], links: NDArray[np.int8], x: int, y: int, z: int, radius: int
) -> tuple[float, float]:
    """Return the lowest and the highest floor within `radius` equal moves of a node."""
    low = high = floors[x, y, z]
    for move in range(UP):
        i, j, k = x, y, z
        for _ in range(radius):
            if links[i, j, k, move] == NO_LINK:
                break
            k += links[i, j, k, move]
            i, j = i + _MOVE_OFFSETS[move, 0], j + _MOVE_OFFSETS[move, 1]
            low, high = np.fmin(low, floors[i, j, k]), np.fmax(high, floors[i, j, k])
    return low, high


@compile_kernel(nogil=True)
def _remove_rounded_edges(
    floors: NDArray[np.float32], links: NDArray[np.int8], nodes: NDArray[np.int64]
) -> None:
    """Remove each node between two level surfaces that are over `_MAX_EDGE_M` apart.

    The model rounds off a diagonal edge, which makes one high step look like two low ones.
    """
    original = floors.copy()
    for row in range(len(nodes)):
        x, y, z = nodes[row, 0], nodes[row, 1], nodes[row, 2]
        floor = original[x, y, z]
        low, high = _measure_ground(original, links, x, y, z, 1)
        far_low, far_high = _measure_ground(original, links, x, y, z, STEP_RADIUS_PIXELS)
        is_between = min(floor - low, high - floor) > FLAT_TOLERANCE_M
        if is_between and high - low > max(_MAX_EDGE_M, far_high - far_low - FLAT_TOLERANCE_M):
            floors[x, y, z] = np.nan


@compile_kernel(nogil=True)
def _unlink_steep_runs(
    floors: NDArray[np.float32], links: NDArray[np.int8], nodes: NDArray[np.int64], spacing_m: float
) -> None:
    """Remove each sloping link that is too high a step, or the middle of too steep a run."""
    original = links.copy()
    for row in range(len(nodes)):
        x, y, z = nodes[row, 0], nodes[row, 1], nodes[row, 2]
        for move in range(UP):
            if original[x, y, z, move] == NO_LINK:
                continue
            dx, dy = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1]
            first, last = (x, y, z), (x + dx, y + dy, z + original[x, y, z, move])
            if abs(floors[last] - floors[first]) <= _MAX_GRADE * spacing_m:
                continue
            run_m = step_m = math.hypot(dx, dy) * spacing_m
            for index in range(max(round(_GRADE_RUN_M / step_m), 1)):
                if abs(floors[last] - floors[first]) > MAX_STEP_M + _MAX_GRADE * run_m:
                    links[x, y, z, move] = NO_LINK
                # The run grows at alternate ends, in the same order for the opposite move.
                is_forward = index % 2 == move // 2 % 2
                dz = original[(*last, move)] if is_forward else original[(*first, move ^ 2)]
                if dz != NO_LINK and is_forward:
                    last, run_m = (last[0] + dx, last[1] + dy, last[2] + dz), run_m + step_m
                elif dz != NO_LINK:
                    first, run_m = (first[0] - dx, first[1] - dy, first[2] + dz), run_m + step_m


@compile_kernel(nogil=True)
def _unlink_low_openings(
    bottoms: NDArray[np.float32],
    ceilings: NDArray[np.float32],
    links: NDArray[np.int8],
    height_m: float,
) -> NDArray[np.float32]:
    """Remove the links with less than `height_m` of opening, and return the nodes' headrooms."""
    headrooms = ceilings - bottoms
    for x, y, z in np.ndindex(bottoms.shape):
        bottom, ceiling, headroom = bottoms[x, y, z], ceilings[x, y, z], headrooms[x, y, z]
        for move in range(UP):
            dz = links[x, y, z, move]
            if dz != NO_LINK:
                other = x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1], z + dz
                top = min(ceiling, ceilings[other])
                if top - bottom >= height_m and top - bottoms[other] >= height_m:
                    headroom = min(headroom, top - bottom, top - bottoms[other])
                else:
                    links[x, y, z, move] = NO_LINK
        headrooms[x, y, z] = headroom
    return headrooms


@compile_kernel(nogil=True)
def mark_drop_edges(
    graph: RouteGraph,
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    verdicts: NDArray[np.uint8],
) -> NDArray[np.uint8]:
    """Set bit m of a person's node if the pixel at move m is a drop, or lies above free space."""
    floors, links, cell_m = graph.floors, graph.links, graph.spacing_m * PIXELS_PER_CELL
    edges = np.zeros(floors.shape, np.uint8)
    for x, y, z in np.ndindex(floors.shape):
        for move in range(0 if math.isnan(floors[x, y, z]) else UP):
            if links[x, y, z, move] == NO_LINK:
                floor_m = float(floors[x, y, z])
                is_edge = _is_drop_edge(cells, crossings, verdicts, x, y, move, floor_m, cell_m)
                edges[x, y, z] |= is_edge << move
    return edges


@compile_inner_kernel
def _is_drop_edge(
    cells: NDArray[np.uint8],
    crossings: NDArray[np.uint8],
    verdicts: NDArray[np.uint8],
    x: int,
    y: int,
    move: int,
    floor_m: float,
    cell_m: float,
) -> bool:
    i, j = x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1]
    if not (0 <= i < cells.shape[0] and 0 <= j < cells.shape[1]):
        return False
    floor = floor_m / cell_m
    if find_verdict(verdicts, i, j, floor, cell_m) == Verdict.DROP.value:
        return True
    if is_drop(cells, crossings, i, j, floor, cell_m):
        return True
    column = cells[i, j]
    layer = min(int(floor_m / cell_m) + 1, len(column) - 1)
    floor, free_layer = probe_floor(column, crossings[i, j], layer, layer - 3, math.nan)
    if free_layer >= layer or floor >= layer - 2:
        return False
    # A free cell at the feet, on an occupied one, is a crack at the top of a ramp.
    is_crack = free_layer == layer - 1 > 0 and column[layer - 2] == CELL_OCCUPIED
    # Rays often miss the pixel of floor at the foot of a wall.
    wall = cells[
        min(max(2 * i - x, 0), cells.shape[0] - 1), min(max(2 * j - y, 0), cells.shape[1] - 1)
    ]
    is_at_wall = wall[layer] == wall[min(layer + 1, len(wall) - 1)] == CELL_OCCUPIED
    return not (is_crack or (is_at_wall and column[layer - 1] == CELL_OCCUPIED))


@compile_kernel(nogil=True)
def _unlink_removed_nodes(is_node: NDArray[np.bool_], links: NDArray[np.int8]) -> None:
    for x, y, z in np.ndindex(is_node.shape):
        for move in range(UP):
            dx, dy, dz = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1], links[x, y, z, move]
            if dz != NO_LINK and not (is_node[x, y, z] and is_node[x + dx, y + dy, z + dz]):
                links[x, y, z, move] = NO_LINK


def select_nodes(graph: RouteGraph, is_kept: NDArray[np.bool_]) -> RouteGraph:
    """Return the part of a person's `graph` that `is_kept`."""
    links, is_node = graph.links.copy(), is_kept & (graph.sizes > 0)
    _unlink_removed_nodes(is_node, links)
    return graph._replace(links=links, sizes=measure_squares(is_node, links))


@compile_kernel(nogil=True)
def dilate_nodes(is_marked: NDArray[np.bool_], links: NDArray[np.int8]) -> NDArray[np.bool_]:
    """Return the marked nodes and those that are linked to one."""
    dilated = is_marked.copy()
    for x, y, z in np.ndindex(is_marked.shape):
        for move in range(UP if is_marked[x, y, z] else 0):
            dx, dy, dz = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1], links[x, y, z, move]
            if dz != NO_LINK:
                dilated[x + dx, y + dy, z + dz] = True
    return dilated


@compile_kernel(nogil=True)
def mark_bridges(graph: RouteGraph, edges: NDArray[np.uint8], width_m: float) -> NDArray[np.bool_]:
    """Mark the nodes on a line of at most `width_m` that has a drop at both ends."""
    is_bridge, links = np.zeros(edges.shape, np.bool_), graph.links
    for x, y, z in np.ndindex(edges.shape):
        for move in range(UP if edges[x, y, z] else 0):
            if not edges[x, y, z] >> (move ^ 2) & 1:
                continue
            dx, dy = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1]
            i, j, k = x, y, z
            for length in range(round(width_m / math.hypot(dx, dy) / graph.spacing_m)):
                if links[i, j, k, move] == NO_LINK:
                    if edges[i, j, k] >> move & 1:
                        _mark_line(is_bridge, links, x, y, z, move, length + 1)
                    break
                i, j, k = i + dx, j + dy, k + links[i, j, k, move]
    return is_bridge


@compile_inline_kernel
def _mark_line(
    marks: NDArray[np.bool_], links: NDArray[np.int8], x: int, y: int, z: int, move: int, count: int
) -> None:
    for _ in range(count):
        marks[x, y, z] = True
        x, y, z = x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1], z + links[x, y, z, move]


@compile_kernel(nogil=True)
def mark_squeezes(
    graph: RouteGraph, cells: NDArray[np.uint8], footprint: Footprint, height_m: float
) -> NDArray[np.bool_]:
    """Mark the anchors at which the box around a person's torso is not wholly in free `cells`.

    The body fits there only by its round shape, or by the free part of an occupied cell.
    """
    is_squeeze, cell_m = np.zeros(graph.sizes.shape, np.bool_), graph.spacing_m * PIXELS_PER_CELL
    before, after = footprint.rounding, footprint.side + footprint.rounding - 1
    for x, y, z in np.ndindex(graph.sizes.shape):
        if graph.sizes[x, y, z] < footprint.side:
            continue
        first = int((graph.floors[x, y, z] + _TORSO_M[0]) / cell_m)
        stop = math.ceil((graph.floors[x, y, z] + height_m - _TORSO_M[1]) / cell_m)
        for i in _list_cells(x - before, x + after, cells.shape[0]):
            for j in _list_cells(y - before, y + after, cells.shape[1]):
                for k in range(first, min(stop, cells.shape[2])):
                    is_squeeze[x, y, z] |= cells[i, j, k] != CELL_FREE
    return is_squeeze


@compile_inline_kernel
def _list_cells(first_pixel: int, last_pixel: int, cell_count: int) -> range:
    stop = min(last_pixel // PIXELS_PER_CELL + 1, cell_count)
    return range(max(first_pixel, 0) // PIXELS_PER_CELL, stop)


@compile_kernel(nogil=True)
def weigh_edge_extensions(graph: RouteGraph, side: int) -> NDArray[np.uint16]:
    """Weigh the anchors whose square covers the line that continues the side of stairs or a ramp.

    The map closes the end of the slit between two flights, where their heights converge. The
    weight falls along the line, so that a route that has to cross it does so at its far end.
    """
    # The saddle is often too steep for `graph.links`, which would end the line before it.
    floors, links = graph.floors, _link_nodes(graph.floors, True)[0]
    weights = np.zeros(floors.shape, np.uint16)
    for x, y, z in np.ndindex(floors.shape):
        for move in range(PLUS_XY if graph.is_rough[x, y, z] else 0):
            i, j = x + _MOVE_OFFSETS[move, 0], y + _MOVE_OFFSETS[move, 1]
            drop_m = math.inf  # To the highest adjacent floor that is not overhead.
            if 0 <= i < floors.shape[0] and 0 <= j < floors.shape[1]:
                for floor in floors[i, j]:
                    if floor < floors[x, y, z] + _SIDE_HEIGHTS_M[1]:
                        drop_m = floors[x, y, z] - floor
            is_side = _SIDE_HEIGHTS_M[0] < drop_m < _SIDE_HEIGHTS_M[1]
            for turn in range(1, PLUS_XY * is_side, 2):
                along, i, j, k = (move + turn) % PLUS_XY, x, y, z
                for weight in range(round(_EDGE_EXTENSION_M / graph.spacing_m), 0, -1):
                    if links[i, j, k, along] == NO_LINK:
                        break
                    k += links[i, j, k, along]
                    i, j = i + _MOVE_OFFSETS[along, 0], j + _MOVE_OFFSETS[along, 1]
                    _raise_anchor_weights(weights, links, i, j, k, side, weight)
    return weights


@compile_inner_kernel
def _raise_anchor_weights(
    weights: NDArray[np.uint16],
    links: NDArray[np.int8],
    x: int,
    y: int,
    z: int,
    side: int,
    weight: int,
) -> None:
    """Raise to `weight` each anchor whose square of `side` covers the node (x, y, z)."""
    for i in range(x, x - side, -1):
        k = z
        for j in range(y, y - side, -1):
            weights[i, j, k] = max(weights[i, j, k], weight)
            if links[i, j, k, MINUS_Y] == NO_LINK:
                break
            k += links[i, j, k, MINUS_Y]
        if links[i, y, z, MINUS_X] == NO_LINK:
            break
        z += links[i, y, z, MINUS_X]


@compile_kernel(nogil=True)
def measure_squares(is_node: NDArray[np.bool_], links: NDArray[np.int8]) -> NDArray[np.uint8]:
    sizes = np.zeros(is_node.shape, np.uint8)
    for i, j, z in np.ndindex(is_node.shape):
        x, y = is_node.shape[0] - 1 - i, is_node.shape[1] - 1 - j
        if not is_node[x, y, z]:
            continue
        size = _MAX_SIZE - 1
        for move in (PLUS_X, PLUS_Y, PLUS_XY):
            dx, dy, dz = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1], links[x, y, z, move]
            size = 0 if dz == NO_LINK else min(size, sizes[x + dx, y + dy, z + dz])
        if size and (
            links[x + 1, y, z + links[x, y, z, PLUS_X], PLUS_Y] == NO_LINK
            or links[x, y + 1, z + links[x, y, z, PLUS_Y], PLUS_X] == NO_LINK
        ):
            size = 0
        sizes[x, y, z] = size + 1
    return sizes


@compile_kernel(nogil=True)
def mark_anchors(
    graph: RouteGraph, footprint: Footprint, is_allowed: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return, by flat index, the anchors at which `footprint` fits in the allowed columns."""
    links, is_anchor = graph.links, np.zeros(graph.sizes.shape, np.bool_)
    columns = [(x, y) for x, y in np.ndindex(is_allowed.shape) if is_allowed[x, y]]
    for x, y in columns:
        for z in range(links.shape[2]):
            is_anchor[x, y, z] = graph.sizes[x, y, z] >= footprint.side
    for _ in range(footprint.rounding):
        previous = is_anchor.copy()
        for x, y in columns:
            for z, move in np.ndindex(links.shape[2], PLUS_XY):
                dx, dy, dz = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1], links[x, y, z, move]
                if dz == NO_LINK or not previous[x + dx, y + dy, z + dz]:
                    is_anchor[x, y, z] = False
    return is_anchor.ravel()


# These two run for each node of a route, and would wait for the GIL longer than they compute.
@compile_kernel
def measure_chord(graph: RouteGraph, x: int, y: int, z: int) -> int:
    """Return the length, in nodes, of the shortest of the four lines of links through a node."""
    length = float(_MAX_SIZE)
    for move in (PLUS_X, PLUS_Y, PLUS_XY, PLUS_XY + 1):
        node_count = 1
        for half in (move, move ^ 2):
            i, j, k = x, y, z
            while graph.links[i, j, k, half] != NO_LINK and node_count < length:
                k += graph.links[i, j, k, half]
                i, j = i + _MOVE_OFFSETS[half, 0], j + _MOVE_OFFSETS[half, 1]
                node_count += 1
        length = min(length, node_count * math.sqrt(1 + (move >= PLUS_XY)))
    return int(length)


@compile_kernel
def measure_body(
    graph: RouteGraph, x: int, y: int, z: int, footprint: Footprint
) -> tuple[float, float]:
    """Return the floor under the centre of the body at an anchor, and its least headroom."""
    links, side = graph.links, footprint.side
    floor_sum, center_count, nodes = 0.0, 0, {(x, y, z)}
    for i in range(side):
        k = z
        for j in range(side):
            nodes.add((x + i, y + j, k))
            if max(abs(2 * i + 1 - side), abs(2 * j + 1 - side)) <= 1:
                floor_sum += graph.floors[x + i, y + j, k]
                center_count += 1
            k += links[x + i, y + j, k, PLUS_Y]
        z += links[x + i, y, z, PLUS_X]
    for _ in range(footprint.rounding - 1):  # A node's headroom includes its neighbours.
        for i, j, k in list(nodes):
            for move in range(PLUS_XY):
                dx, dy = _MOVE_OFFSETS[move, 0], _MOVE_OFFSETS[move, 1]
                nodes.add((i + dx, j + dy, k + links[i, j, k, move]))
    return floor_sum / center_count, min([graph.headrooms[node] for node in nodes])
