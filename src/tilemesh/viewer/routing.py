"""Routes through known free space, or the reason why there is none."""

import itertools
import math
from dataclasses import dataclass, field
from typing import Final, Literal

import numpy as np
from numpy.typing import NDArray

from tilemesh.protocol.geometry import CELL_FREE, CELL_OCCUPIED, TILE_CELLS, Vector
from tilemesh.viewer.floor_plan import FloorPlan, Space
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.route_graph import build_graph, measure_width
from tilemesh.viewer.route_search import COST_PER_CELL, search_paths
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.volume import Volume

MAX_WIDTH_M: Final = 3.0
"""The widest body, and the width at which a passage is no longer measured."""
_START_RADIUS_M: Final = 3.0
"""A route begins this near to its start, since no camera looks at the launch point itself."""
_START_SPREAD_M: Final = 0.5
"""It begins at the nearest nodes only, so that it cannot skip a gap just behind them."""
_START_COST: Final = 10.0
"""Cost per length between the start and the first node of a route."""
_FOOT_TOLERANCE_M: Final = 0.6
_HOVER_HEIGHT_M: Final = 1.0
_VERTICAL_WEIGHT: Final = 10.0
"""Makes the closest reachable point prefer the target's floor to the point directly below it."""

Traveler = Literal["person", "drone"]
Reason = Literal[
    "target_unknown",
    "target_blocked",
    "target_unsupported",
    "target_too_tight",
    "start_closed",
    "no_connection",
]
REASON_MESSAGES: Final[dict[Reason, str]] = {
    "target_unknown": "The target is in unknown space.",
    "target_blocked": "The target is inside or on top of an obstacle.",
    "target_unsupported": "The target is over a hole: there is no floor to stand on.",
    "target_too_tight": "The known free space at the target is smaller than the clearance.",
    "start_closed": "No known free space with this clearance is mapped at the start.",
    "no_connection": "No known free space with this clearance connects the start to the target.",
}
_SPACE_REASONS: Final[dict[int, Reason]] = {
    Space.UNKNOWN: "target_unknown",
    Space.BLOCKED: "target_blocked",
    Space.HOLE: "target_unsupported",
}

Node = tuple[int, int, int]


@dataclass(frozen=True)
class BodySize:
    traveler: Traveler
    width_m: float
    height_m: float


DEFAULT_PERSON: Final = BodySize("person", 0.5, 1.5)


@dataclass(frozen=True)
class Passage:
    """The confirmed free space at one point of a route."""

    position: Vector
    width_m: float
    headroom_m: float


@dataclass(frozen=True)
class Route:
    reason: Reason | None = None
    """None if there is a route."""
    points: list[Vector] = field(default_factory=list)
    """A person's feet or a drone's centre, from near the start to the target."""
    length_m: float = 0.0
    tightest: Passage | None = None
    """Where the smaller of width and headroom is least."""
    min_headroom_m: float = 0.0
    closest_point: Vector | None = None
    """Without a route: the reachable point that is nearest to the target."""
    tiles: list[int] = field(default_factory=list)
    """The tiles that the route crosses."""


class RoutePlanner:
    def __init__(self, volume: Volume, body: BodySize) -> None:
        self._grid, self._cells = volume.grid, volume.cells.copy()
        self._span = max(1, math.ceil(body.width_m / self._grid.cell_m - 1e-6))
        self._graph = build_graph(
            self._cells,
            volume.crossings,
            body.height_m / self._grid.cell_m - 1e-6,
            body.traveler == "person",
        )

    def find_route(self, start_m: Vector, plan: FloorPlan, x_m: float, y_m: float) -> Route:
        """Return the route to (x_m, y_m), which lies within the grid, on the floor of `plan`."""
        origin = self._grid.origin
        pixel = int((x_m - origin[0]) / plan.pixel_m), int((y_m - origin[1]) / plan.pixel_m)
        is_goal = self._mark_goals(plan, pixel)
        reason = self._check_target(int(plan.spaces[pixel]), is_goal)
        sources, source_costs = self._find_sources(start_m)
        if not len(sources):
            return Route(reason or "start_closed")
        is_goal &= reason is None
        goal, parents = search_paths(
            self._graph, self._span, sources, source_costs, is_goal.ravel()
        )
        if goal < 0:
            closest = self._find_closest(np.flatnonzero(parents >= 0), plan, x_m, y_m)
            return Route(reason or "no_connection", closest_point=closest)
        nodes = [goal]
        while parents[nodes[-1]] != nodes[-1]:
            nodes.append(int(parents[nodes[-1]]))
        return self._describe_path(np.array(nodes[::-1]))

    def list_reachable_floors(self, start_m: Vector, floors: list[Floor]) -> list[int]:
        """Return the indices of the `floors` at whose level a route from `start_m` can end."""
        is_goal = np.zeros(self._graph.sizes.size, bool)
        _, parents = search_paths(self._graph, self._span, *self._find_sources(start_m), is_goal)
        z_m = self._get_positions(np.flatnonzero(parents >= 0))[:, 2]
        return [
            floor.index
            for floor in floors
            if (np.abs(z_m - floor.level_m) <= _FOOT_TOLERANCE_M / 2).any()
        ]

    def _check_target(self, space: int, is_goal: NDArray[np.bool_]) -> Reason | None:
        """A drone can hover over a hole or an obstacle, so for it only `is_goal` decides."""
        space_reason = _SPACE_REASONS.get(space)
        if is_goal.any():
            return space_reason if self._graph.is_walking else None
        if space == Space.HOLE and not self._graph.is_walking:
            return "target_too_tight"
        return space_reason or "target_too_tight"

    def _find_closest(
        self, nodes: NDArray[np.int64], plan: FloorPlan, x_m: float, y_m: float
    ) -> Vector:
        positions = self._get_positions(nodes)
        z_m = plan.floor.level_m + (0 if self._graph.is_walking else _HOVER_HEIGHT_M)
        offsets = (positions - (x_m, y_m, z_m)) * (1, 1, _VERTICAL_WEIGHT)
        return _round_position(positions[np.argmin(np.einsum("ij,ij->i", offsets, offsets))])

    def _mark_goals(self, plan: FloorPlan, pixel: tuple[int, int]) -> NDArray[np.bool_]:
        """Mark the anchors at which the body covers `pixel` on the plan's floor."""
        x, y = (index // PIXELS_PER_CELL for index in pixel)
        window = np.s_[max(x - self._span + 1, 0) : x + 1, max(y - self._span + 1, 0) : y + 1]
        z_m = self._grid.origin[2] + self._graph.floors[window] * self._grid.cell_m
        if self._graph.is_walking:
            tolerance_m = _FOOT_TOLERANCE_M + (self._span - 1) * self._grid.cell_m / 2
            is_on_floor = np.abs(z_m - plan.floor.level_m - plan.elevation_m[pixel]) <= tolerance_m
        else:
            top_m = plan.floor.top_m - self._graph.height * self._grid.cell_m
            is_on_floor = (z_m >= plan.floor.level_m) & (z_m <= top_m)
        is_goal = np.zeros(self._cells.shape, bool)
        is_goal[window] = is_on_floor & (self._graph.sizes[window] >= self._span)
        return is_goal

    def _find_sources(self, start_m: Vector) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the anchors near `start_m` with no obstacle in between, and their costs."""
        cell_m = self._grid.cell_m
        start = (np.array(start_m) - self._grid.origin) / cell_m
        radius = _START_RADIUS_M / cell_m + self._span
        window = tuple(slice(max(int(c - radius), 0), max(int(c + radius) + 1, 0)) for c in start)
        anchors = np.argwhere(self._graph.sizes[window] >= self._span) + [s.start for s in window]
        nodes = np.ravel_multi_index(tuple(anchors.T), self._cells.shape).astype(np.int64)
        distances_m = np.linalg.norm(self._get_positions(nodes) - start_m, axis=1)
        centers = anchors + np.array([self._span / 2, self._span / 2, 0.5])
        fractions = np.linspace(0, 1, 4 * math.ceil(radius))[:, None, None]
        samples = np.floor(start + fractions * (centers - start)).astype(int)
        samples = np.clip(samples, 0, np.array(self._cells.shape) - 1)
        is_solid = self._cells[samples[..., 0], samples[..., 1], samples[..., 2]] == CELL_OCCUPIED
        is_solid &= (samples != samples[0]).any(axis=2)
        is_source = (distances_m <= _START_RADIUS_M) & ~is_solid.any(axis=0)
        is_source &= distances_m <= distances_m[is_source].min(initial=np.inf) + _START_SPREAD_M
        costs = distances_m[is_source] / cell_m * _START_COST * COST_PER_CELL
        return nodes[is_source], costs.astype(np.int64)

    def _get_positions(self, nodes: NDArray[np.int64]) -> NDArray[np.float64]:
        x, y, z = np.unravel_index(nodes, self._cells.shape)
        height_offset = 0.0 if self._graph.is_walking else math.ceil(self._graph.height) / 2
        local = np.stack(
            [x + self._span / 2, y + self._span / 2, self._graph.floors[x, y, z] + height_offset]
        )
        return np.asarray(local.T * self._grid.cell_m + self._grid.origin)

    def _describe_path(self, nodes: NDArray[np.int64]) -> Route:
        anchors: list[Node] = [
            (int(x), int(y), int(z))
            for x, y, z in zip(*np.unravel_index(nodes, self._cells.shape), strict=True)
        ]
        passages = list(map(self._measure_passage, anchors, self._get_positions(nodes)))
        points = [passage.position for passage in passages]
        return Route(
            points=points,
            length_m=sum(itertools.starmap(math.dist, itertools.pairwise(points))),
            tightest=min(passages, key=lambda p: sorted((p.width_m, p.headroom_m))),
            min_headroom_m=min(passage.headroom_m for passage in passages),
            tiles=sorted({tile for anchor in anchors for tile in self._list_tiles(anchor)}),
        )

    def _measure_passage(self, anchor: Node, position: NDArray[np.float64]) -> Passage:
        """Measure all columns that the body covers, which on a slope differ from the anchor's."""
        x, y, z = anchor
        graph, cell_m = self._graph, self._grid.cell_m
        window = np.s_[x : x + self._span, y : y + self._span]
        if graph.is_walking:
            offsets = np.nan_to_num(np.abs(graph.floors[window] - graph.floors[anchor]), nan=np.inf)
            layers = offsets.argmin(axis=2, keepdims=True)
            floors = np.take_along_axis(graph.floors[window], layers, 2)
            headroom = (np.take_along_axis(graph.ceilings[window], layers, 2) - floors).min()
            position = np.array([*position[:2], self._grid.origin[2] + floors.mean() * cell_m])
        else:
            bottom = z
            while bottom > 0 and (self._cells[window][..., bottom - 1] == CELL_FREE).all():
                bottom -= 1
            headroom = graph.ceilings[window][..., z].min() - bottom
        width = measure_width(
            graph, x, y, z, self._span, max(self._span, round(MAX_WIDTH_M / cell_m))
        )
        return Passage(
            _round_position(position), width * cell_m, round(float(headroom) * cell_m, 2)
        )

    def _list_tiles(self, anchor: Node) -> list[int]:
        extents = (self._span, self._span, math.ceil(self._graph.height))
        ranges = [
            range(index // size, min((index + extent - 1) // size + 1, count))
            for index, extent, size, count in zip(
                anchor, extents, TILE_CELLS, self._grid.shape, strict=True
            )
        ]
        return [self._grid.get_tile_id(*index) for index in itertools.product(*ranges)]


def _round_position(position: NDArray[np.float64]) -> Vector:
    x, y, z = position.round(3).tolist()
    return x, y, z
