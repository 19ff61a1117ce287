"""Routes through known free space, or the reason why there is none."""

import bisect
import copy
import functools
import itertools
import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Final, Literal

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage
from scipy.spatial import KDTree

from tilemesh.model.verification.layer import LAYER_BIAS_CELLS, STOOPED_HEADROOM_M, Verdict
from tilemesh.protocol.geometry import Vector
from tilemesh.viewer.drops import add_bottomless_holes, measure_lowest_level, open_shafts
from tilemesh.viewer.floor_plan import (
    HEADROOM_ERROR_M,
    UNEVEN_ERROR_M,
    WALKABLE_SPACES,
    FloorPlan,
    Space,
    is_below_split_level,
)
from tilemesh.viewer.floors import Floor
from tilemesh.viewer.route_ends import lift_start, mark_beyond_slabs, mark_beyond_walls
from tilemesh.viewer.route_graph import (
    Footprint,
    RouteGraph,
    build_graph,
    dilate_nodes,
    mark_anchors,
    mark_bridges,
    mark_drop_edges,
    mark_squeezes,
    measure_body,
    measure_chord,
    measure_squares,
    select_nodes,
    weigh_edge_extensions,
)
from tilemesh.viewer.route_search import COST_PER_MOVE, search_paths
from tilemesh.viewer.route_stretches import Stretch, list_stretches, measure_length
from tilemesh.viewer.tile_geometry import PIXELS_PER_CELL
from tilemesh.viewer.verification import find_verdicts, mark_verified_height
from tilemesh.viewer.volume import Volume, close_barriers, compute_flight_cells, refine_cells

MAX_WIDTH_M: Final = 3.0
"""The widest body, and the width at which a passage is no longer measured."""
HAZARD_RADIUS_M: Final = 1.0
"""The horizontal distance that the side of a body keeps from a hazard marker."""
_HAZARD_HEIGHT_M: Final = 2.0
_HAZARD_PENALTY: Final = 8000
_LEDGE_PENALTY: Final = 100
_MARGIN_PENALTY: Final = 30
_SQUEEZE_PENALTY: Final = 20
_ROUGH_PENALTY: Final = 6
_INFERRED_PENALTY: Final = 4
_UNVERIFIED_PENALTY: Final = 2
"""The detour, in moves, that avoids one move by a hazard, a drop or a wall, or on such ground."""
_MAX_EDGE_WEIGHT: Final = 16
"""Keeps the penalty of an edge's extension below that of a hazard on a fine grid."""
_LEDGE_DISTANCE_M: Final = 0.5
"""From a person's centre to the last pixel before a drop, which may overhang the true edge."""
_CLOSED_BRIDGE_M: Final = 1.0
_FLAGGED_BRIDGE_M: Final = 1.5
"""Mapped widths between two drops. The mapped surface overhangs each edge by up to 0.25 m."""
_MAX_NOTCH_M: Final = 1.0
"""Stairs may be narrower for this length, since rays miss the ends of single treads."""
_REACH_M: Final = 0.5
"""A body that cannot cover its target may stop with its side this far from it."""
_START_RADIUS_M: Final = 3.0
"""A route begins this near to its start, since no camera looks at the launch point itself."""
_START_SPREAD_M: Final = 0.5
"""It begins at the nearest nodes only, so that it cannot skip a gap just behind them."""
_START_COST: Final = 10.0
"""Cost per length between the start and the first node of a route."""
_FOOT_TOLERANCE_M: Final = 0.6
_MAX_TAP_HEIGHT_M: Final = 2.0
"""A target on a wall or an object belongs to the surface this far below it."""
_MAX_DESCENT_M: Final = 1.6
"""A tap on a drop selects a surface this far below the floor's level, such as a half landing."""
_MIN_REACHED_M2: Final = 20.0
_MIN_REACHED_SHARE: Final = 0.5
"""A route that reaches less than both of a floor's level ground ends on a landing."""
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


@dataclass(frozen=True)
class BodySize:
    traveler: Traveler
    width_m: float
    height_m: float
    crosses_bridges: bool = False
    """A person may cross ground of 1 m or less between two drops."""


DEFAULT_PERSON: Final = BodySize("person", 0.5, 1.5)


@dataclass(frozen=True)
class Hazard:
    """A plan cannot tell stacked surfaces apart, so a hazard covers the whole height of `floor`.

    It also covers the stairs and slopes of the storey below, and the ground under an opening.
    """

    position: Vector
    floor: Floor


@dataclass(frozen=True)
class Passage:
    """Lower bounds of the free space at one point of a route."""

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
    """Where the width is least. A body of that width has a route too."""
    min_headroom_m: float = 0.0
    closest_point: Vector | None = None
    """Without a route: the reachable point that is nearest to the target."""
    tiles: list[int] = field(default_factory=list)
    """The tiles that the route crosses."""
    hazards: list[int] = field(default_factory=list)
    """The ids of the hazard markers that the route cannot avoid, or that are at its target."""
    is_verified: bool = False
    unverified_stretches: list[Stretch] = field(default_factory=list)
    """Where the body is not wholly on verified floor. A drone's route is one such stretch."""
    unverified_tiles: list[int] = field(default_factory=list)
    unverifiable_m: float = 0.0
    """The unverified length on steps or rubble or beside a drop, which scouts seldom verify."""
    drop_stretches: list[Stretch] = field(default_factory=list)
    """Where a person's centre may be within 0.5 m of a known drop."""
    hazard_stretches: list[Stretch] = field(default_factory=list)


@dataclass(frozen=True)
class _Query:
    start_m: Vector
    plan: FloorPlan
    target_m: NDArray[np.float64]
    """A person's feet or a drone's centre."""
    is_on_plan: bool
    """The target is on the surface that `plan` shows, and not on another one above or below."""
    penalties: NDArray[np.uint16]
    tap_z_m: float | None
    """The height of a target off the plan's surface, from which no slab may separate a goal."""


class RoutePlanner:
    """Thread-safe. The volume must not change while the planner is in use."""

    def __init__(self, volume: Volume, body: BodySize, ground_level_m: float = math.inf) -> None:
        """`ground_level_m` is the level of the lowest floor."""
        self._grid, self._cells, self._body = volume.grid, volume.cells, body
        cell_m, is_walking = float(self._grid.cell_m), body.traveler == "person"
        self._refined = cells = refine_cells(volume.cells, volume.crossings)
        layer_verdicts = volume.compute_verdicts()
        close_barriers(cells, layer_verdicts, cell_m)
        if is_walking:
            crossings = open_shafts(cells, volume.crossings, cell_m)
        else:
            cells, crossings = compute_flight_cells(volume.cells, cells), volume.crossings
        graph = build_graph(cells, crossings, cell_m, body.height_m, is_walking)
        self._graph, self._crossings = graph, crossings
        self._footprint = self._create_footprint(
            max(1, math.ceil(body.width_m / graph.spacing_m - 1e-6))
        )
        self._hazard_radius_m = HAZARD_RADIUS_M + self._footprint.span * graph.spacing_m / 2
        self._is_ledge, self._is_rough = np.zeros((2, graph.sizes.size), bool)
        self._penalties = np.zeros(graph.sizes.size, np.uint16)
        self._verified_planner: RoutePlanner | None = None
        """The same for a person on verified floor alone."""
        self._verified_height_m = 0.0
        if is_walking:
            self._height_offset_m = 0.0
            level = (ground_level_m - self._grid.origin[2]) / cell_m
            if 1 <= level < math.inf:  # A deck may lie under the lowest floor.
                level = measure_lowest_level(crossings)
            add_bottomless_holes(layer_verdicts, cells, crossings, level, cell_m)
            verdicts = find_verdicts(layer_verdicts, graph.floors / cell_m, cell_m)
            is_low, headrooms = verdicts == Verdict.LOW, graph.headrooms
            headrooms[is_low] = headrooms[is_low].clip(max=STOOPED_HEADROOM_M + HEADROOM_ERROR_M)
            headrooms[verdicts == Verdict.UNEVEN] -= UNEVEN_ERROR_M
            if (is_drop := verdicts == Verdict.DROP).any():
                self._graph = select_nodes(graph, ~is_drop)
            self._weigh_ground(mark_drop_edges(self._graph, cells, crossings, layer_verdicts))
            self._weigh_verdicts(verdicts)
        else:
            self._height_offset_m = math.ceil(body.height_m / cell_m - 1e-6) * cell_m / 2
        self._is_open = _mark_all_anchors(self._graph, self._footprint)

    def _weigh_ground(self, edges: NDArray[np.uint8]) -> None:
        """Close each narrow bridge between two drops, and set `_is_ledge` and `_penalties`."""
        graph, side = self._graph, self._footprint.side
        is_node = graph.sizes > 0
        if not self._body.crosses_bridges:
            is_wide = is_node & ~mark_bridges(graph, edges, _CLOSED_BRIDGE_M)
            for _ in range(round(_MAX_NOTCH_M / 2 / graph.spacing_m)):
                is_wide |= dilate_nodes(is_wide, graph.links) & graph.is_rough & is_node
            is_node = is_wide
            self._graph = graph = graph._replace(sizes=measure_squares(is_node, graph.links))
        is_inner = is_node & ~mark_bridges(graph, edges, _FLAGGED_BRIDGE_M) & (edges == 0)
        is_at_edge = measure_squares(is_inner, graph.links).ravel() < side
        is_margin = edges > 0
        for _ in range(math.ceil(_LEDGE_DISTANCE_M / graph.spacing_m - side / 2 - 1e-6)):
            is_margin = dilate_nodes(is_margin, graph.links)
        self._is_ledge = measure_squares(is_inner & ~is_margin, graph.links).ravel() < side
        self._is_rough = measure_squares(is_node & ~graph.is_rough, graph.links).ravel() < side
        self._penalties[self._is_rough] = _ROUGH_PENALTY
        is_squeeze = mark_squeezes(graph, self._cells, self._footprint, self._body.height_m)
        self._penalties[is_squeeze.ravel()] = _SQUEEZE_PENALTY
        self._penalties[self._is_ledge] += _MARGIN_PENALTY
        self._penalties[is_at_edge] = _MARGIN_PENALTY + _LEDGE_PENALTY
        is_inferred = measure_squares(is_node & ~graph.is_inferred, graph.links).ravel() < side
        self._penalties[is_inferred] += _INFERRED_PENALTY
        weights = weigh_edge_extensions(graph, side).ravel()
        self._penalties += np.minimum(weights, _MAX_EDGE_WEIGHT) * 3 * _LEDGE_PENALTY

    def _weigh_verdicts(self, verdicts: NDArray[np.uint8]) -> None:
        """Set `_verified_planner`, and add to `_penalties` on unverified floor."""
        graph, footprint = self._graph, self._footprint
        planner = self._verified_planner = copy.copy(self)
        planner._graph = select_nodes(graph, mark_verified_height(verdicts, self._body.height_m))
        planner._verified_height_m = self._body.height_m
        planner._is_open = _mark_all_anchors(planner._graph, footprint)
        is_clear = _mark_all_anchors(select_nodes(graph, verdicts != Verdict.CONFINED), footprint)
        self._penalties[~planner._is_open] += _UNVERIFIED_PENALTY
        self._penalties[~is_clear] += _MARGIN_PENALTY

    def find_route(
        self,
        start_m: Vector,
        plan: FloorPlan,
        x_m: float,
        y_m: float,
        hazards: Mapping[int, Hazard],
        z_m: float | None = None,
    ) -> Route:
        """Return the route to (x_m, y_m), which lies within the grid, on the floor of `plan`.

        `z_m` selects one of several surfaces there. The default is the one that `plan` shows.
        """
        target_m, is_on_plan = self._locate_target(plan, x_m, y_m, z_m)
        penalties = self._penalties.copy()
        for hazard in hazards.values():
            nodes = self._list_nodes(
                np.array(hazard.position), self._hazard_radius_m, self._footprint
            )
            positions = self._get_positions(nodes, self._footprint)
            is_near = self._is_near_hazard(positions, self._graph.headrooms.flat[nodes], hazard)
            penalties[nodes[is_near]] = _HAZARD_PENALTY
        plan_m = plan.floor.level_m + float(plan.elevation_m[self._get_pixels(plan, target_m)])
        is_at_plan = z_m is None or abs(z_m - plan_m) <= _FOOT_TOLERANCE_M / 2
        query = _Query(start_m, plan, target_m, is_on_plan, penalties, None if is_at_plan else z_m)
        reason, goal, parents = self._search_target(query, self._footprint, self._is_open)
        if reason:
            return Route(reason, closest_point=self._find_closest(parents, query.target_m))
        planner, path = self, _trace_path(goal, parents)
        if verified_path := self._find_verified_path(query, path):
            planner, path = self._verified_planner or self, verified_path
        passages = [planner._measure_passage(node) for node in path]
        points = [passage.position for passage in passages]
        tightest, is_unverified = planner._find_tightest(query, passages), np.ones(len(path), bool)
        if self._verified_planner:
            is_unverified = ~self._verified_planner._is_open[path]
        if planner is self:  # A mapped obstacle can reach up to the centre of a free pixel.
            tightest = replace(tightest, width_m=max(tightest.width_m - plan.pixel_m, 0))
        exposed_m = np.vstack([self._get_positions(np.array(path), self._footprint), target_m])
        headrooms_m = self._graph.headrooms.flat[[*path, path[-1]]]
        is_exposed = {
            key: self._is_near_hazard(exposed_m, headrooms_m, hazards[key]) for key in hazards
        }
        rough_stretches = list_stretches(
            points, is_unverified & (self._is_rough[path] | self._is_ledge[path])
        )
        return Route(
            points=points,
            length_m=measure_length(points),
            tightest=tightest,
            min_headroom_m=min(passage.headroom_m for passage in passages),
            tiles=self._list_tiles(points),
            hazards=[key for key in hazards if is_exposed[key].any()],
            is_verified=not is_unverified.any(),
            unverified_stretches=list_stretches(points, is_unverified),
            unverified_tiles=self._list_floor_tiles(exposed_m[:-1][is_unverified]),
            unverifiable_m=round(sum(stretch.length_m for stretch in rough_stretches), 2),
            drop_stretches=list_stretches(points, self._is_ledge[path]),
            hazard_stretches=list_stretches(points, penalties[path] == _HAZARD_PENALTY),
        )

    def _find_verified_path(self, query: _Query, path: list[int]) -> list[int]:
        """Return a path on verified floor that starts as near as `path`, and is as safe."""
        if (planner := self._verified_planner) is None:
            return []
        reason, goal, parents = planner._search_target(query, self._footprint, planner._is_open)
        if reason:
            return []
        paths = path, _trace_path(goal, parents)
        starts_m = self._get_positions(np.array([nodes[0] for nodes in paths]), self._footprint)
        gap_m, verified_gap_m = np.linalg.norm((starts_m - query.start_m)[:, :2], axis=1)
        counts = [np.count_nonzero(query.penalties[nodes] == _HAZARD_PENALTY) for nodes in paths]
        return (
            paths[1] if verified_gap_m <= gap_m + _START_SPREAD_M and counts[1] <= counts[0] else []
        )

    def _list_floor_tiles(self, positions: NDArray[np.float64]) -> list[int]:
        """Return the tiles whose verdicts a person at `positions` depends on."""
        grid, radius_m = self._grid, self._footprint.span * self._graph.spacing_m / 2 - 1e-6
        corners = radius_m * np.array([(-1, -1, 0), (-1, 1, 0), (1, -1, 0), (1, 1, 0)])
        points = (positions[:, None] + corners).reshape(-1, 3) - grid.origin
        points[:, 2] -= LAYER_BIAS_CELLS * grid.cell_m
        indices = np.clip(points // grid.tile_size_m, 0, np.subtract(grid.shape, 1)).astype(int)
        tiles = {grid.get_tile_id(*index) for index in indices.tolist()}
        return sorted(tiles) if self._graph.is_walking else []

    def list_reachable_floors(
        self, start_m: Vector, interiors: Mapping[Floor, NDArray[np.bool_]]
    ) -> list[int]:
        """Return the indices of the floors onto whose level ground a route from `start_m` leads.

        `interiors` marks each floor's columns of cells that are inside the building.
        """
        is_open = self._is_open
        sources = self._find_sources(start_m, self._footprint, is_open)
        is_goal = np.zeros_like(is_open)
        _, parents = search_paths(
            self._graph, self._footprint, *sources, is_open, self._penalties, is_goal
        )
        nodes = np.flatnonzero(is_open)
        z_m = self._graph.floors.ravel()[nodes] + self._grid.origin[2]
        indices = []
        for floor, is_inside in interiors.items():
            level_nodes = nodes[np.abs(z_m - floor.level_m) <= _FOOT_TOLERANCE_M / 2]
            x, y, _ = np.unravel_index(level_nodes, self._graph.sizes.shape)
            level_nodes = level_nodes[is_inside[x // PIXELS_PER_CELL, y // PIXELS_PER_CELL]]
            min_count = min(
                _MIN_REACHED_M2 / self._graph.spacing_m**2, _MIN_REACHED_SHARE * len(level_nodes)
            )
            if np.count_nonzero(parents[level_nodes] >= 0) > min_count:
                indices.append(floor.index)
        return indices

    def _locate_target(
        self, plan: FloorPlan, x_m: float, y_m: float, z_m: float | None
    ) -> tuple[NDArray[np.float64], bool]:
        """Return `target_m` and `is_on_plan` of the query."""
        pixel = self._get_pixels(plan, np.array([x_m, y_m]))
        surface_m = plan_m = plan.floor.level_m + float(plan.elevation_m[pixel])
        if not self._graph.is_walking:
            base_m = plan.floor.level_m if z_m is None else z_m
            return np.array([x_m, y_m, base_m + _HOVER_HEIGHT_M]), z_m is None
        floors_m = self._graph.floors[pixel] + self._grid.origin[2]
        is_at_plan = z_m is None or abs(z_m - plan_m) <= _FOOT_TOLERANCE_M / 2
        if is_at_plan and plan.spaces[pixel] in (Space.HOLE, Space.UNKNOWN):
            # The plan shows a landing under an unseen tread as a drop, and a crack as unknown. A
            # hole's rim at the floor's own level is no target.
            top_m = plan_m + _FOOT_TOLERANCE_M / 2 * (-1 if plan.spaces[pixel] == Space.HOLE else 1)
            candidates_m = floors_m[(floors_m <= top_m) & (floors_m >= plan_m - _MAX_DESCENT_M)]
            if not len(candidates_m):  # The rim of a ramp or of stairs.
                is_above = floors_m > plan_m + _FOOT_TOLERANCE_M / 2
                candidates_m = floors_m[is_above & (floors_m <= plan_m + _MAX_DESCENT_M)]
            return np.array([x_m, y_m, max(candidates_m, default=plan_m)]), not len(candidates_m)
        if z_m is not None and not is_at_plan:
            is_below = (floors_m <= z_m + _FOOT_TOLERANCE_M) & (floors_m >= z_m - _MAX_TAP_HEIGHT_M)
            is_plan_below = 0 <= z_m - plan_m <= _MAX_TAP_HEIGHT_M
            surface_m = float(max(floors_m[is_below], default=plan_m if is_plan_below else z_m))
        return np.array([x_m, y_m, surface_m]), abs(surface_m - plan_m) <= _FOOT_TOLERANCE_M / 2

    def _create_footprint(self, span: int) -> Footprint:
        """A person covers the pixels whose centres lie in a circle, and a drone a square."""
        rounding = span // 4 if self._graph.is_walking else 0
        return Footprint(span - 2 * rounding, rounding)

    def _search_target(
        self, query: _Query, footprint: Footprint, is_open: NDArray[np.bool_]
    ) -> tuple[Reason | None, int, NDArray[np.int32]]:
        """Return the reason for a failure, the last node, and each node's predecessor."""
        goals = self._list_goals(query, footprint, is_open)
        space = query.plan.spaces[self._get_pixels(query.plan, query.target_m)]
        is_drop = space == Space.HOLE and self._graph.is_walking
        reason = self._explain_target(int(space)) if is_drop or not len(goals) else None
        sources, costs = self._find_sources(query.start_m, footprint, is_open)
        is_goal = np.zeros_like(is_open)
        is_goal[goals[:1]] = True
        _, parents = search_paths(
            self._graph, footprint, sources, costs, is_open, query.penalties, is_goal
        )
        for goal in goals[parents[goals] >= 0]:
            return None, int(goal), parents
        return reason or ("no_connection" if len(sources) else "start_closed"), -1, parents

    def _explain_target(self, space: int) -> Reason:
        if space == Space.HOLE and not self._graph.is_walking:
            return "target_too_tight"
        return _SPACE_REASONS.get(space, "target_too_tight")

    def _find_closest(
        self, parents: NDArray[np.int32], target_m: NDArray[np.float64]
    ) -> Vector | None:
        positions = self._get_positions(
            np.flatnonzero((parents >= 0) & ~self._is_ledge), self._footprint
        )
        if not len(positions):
            return None
        offsets = (positions - target_m) * (1, 1, _VERTICAL_WEIGHT)
        return _round_position(positions[np.argmin(np.einsum("ij,ij->i", offsets, offsets))])

    def _list_goals(
        self, query: _Query, footprint: Footprint, is_open: NDArray[np.bool_]
    ) -> NDArray[np.int64]:
        """Return the anchors at which a route may end, safest first and then by distance.

        A drone hovers over the target. A person may stop short, with only walkable pixels between.
        """
        plan, target_m = query.plan, query.target_m
        half_width_m = footprint.span * self._graph.spacing_m / 2
        nodes = self._list_nodes(
            target_m, half_width_m + _REACH_M * self._graph.is_walking, footprint
        )
        nodes = nodes[is_open[nodes]]
        offsets = self._get_positions(nodes, footprint) - target_m
        if self._graph.is_walking:
            samples = target_m + np.linspace(0, 1, 16)[:, None, None] * offsets
            pixels = self._get_pixels(plan, samples)
            if query.is_on_plan:
                is_walkable = np.isin(plan.spaces[pixels], WALKABLE_SPACES)
            else:
                rises_m = self._graph.floors[pixels] + self._grid.origin[2] - target_m[2]
                is_walkable = (np.abs(rises_m) <= _FOOT_TOLERANCE_M).any(axis=-1)
            is_goal = is_walkable.all(axis=0) & (np.abs(offsets[:, 2]) <= _FOOT_TOLERANCE_M)
        elif not query.is_on_plan:
            depth_m = _HOVER_HEIGHT_M * (1 if query.tap_z_m is None else 2)
            is_goal = (offsets[:, 2] >= -depth_m) & (offsets[:, 2] <= _HOVER_HEIGHT_M)
        else:
            z_m = target_m[2] + offsets[:, 2]
            is_goal = z_m - self._height_offset_m >= plan.floor.level_m
            top_m = z_m + self._height_offset_m
            if is_below_split_level(plan.floor):  # Only the body's lowest cell must be below it.
                top_m = z_m - self._height_offset_m + self._grid.cell_m
            is_goal &= top_m <= plan.floor.top_m
        if query.tap_z_m is not None:
            is_goal &= ~mark_beyond_slabs(
                self._grid, self._crossings, target_m + offsets, query.tap_z_m
            )
        goals = nodes[is_goal]
        penalties = np.maximum(query.penalties[goals], _ROUGH_PENALTY + _UNVERIFIED_PENALTY)
        return goals[np.lexsort((np.linalg.norm(offsets[is_goal], axis=1), penalties))]

    def _find_sources(
        self, start_m: Vector, footprint: Footprint, is_open: NDArray[np.bool_]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the anchors near `start_m` with no obstacle in between, and their costs."""
        nodes = self._list_nodes(np.array(start_m), _START_RADIUS_M, footprint)
        nodes = nodes[is_open[nodes]]
        positions = self._get_positions(nodes, footprint)
        distances_m = np.linalg.norm(positions - start_m, axis=1)
        is_near = distances_m <= _START_RADIUS_M  # `nodes` includes all floors above and below.
        nodes, positions, distances_m = nodes[is_near], positions[is_near], distances_m[is_near]
        lift_m = 1.5 * self._grid.cell_m * self._graph.is_walking
        ends_m = np.add(positions, (0, 0, lift_m))
        clearance_m = (self._body.height_m - lift_m) * self._graph.is_walking
        origin_m = lift_start(self._grid, self._crossings, start_m)
        is_source = ~mark_beyond_walls(
            self._grid, self._cells, self._refined, self._crossings, origin_m, ends_m, clearance_m
        )
        is_source &= distances_m <= distances_m[is_source].min(initial=np.inf) + _START_SPREAD_M
        ranges_m = np.linalg.norm((positions - start_m)[:, :2], axis=1)
        is_source &= ranges_m <= ranges_m[is_source].min(initial=np.inf) + _START_SPREAD_M
        costs = distances_m[is_source] / self._graph.spacing_m * _START_COST * COST_PER_MOVE
        return nodes[is_source], costs.astype(np.int64)

    def _is_near_hazard(
        self, positions: NDArray[np.float64], headrooms_m: NDArray[np.float32], hazard: Hazard
    ) -> NDArray[np.bool_]:
        dx, dy, dz = (positions - hazard.position).T
        dz = dz - self._height_offset_m
        is_level = (dz > -self._body.height_m) & (dz <= _HAZARD_HEIGHT_M)
        z_m = positions[:, 2] + _FOOT_TOLERANCE_M / 2 * self._graph.is_walking
        is_level |= (z_m >= hazard.floor.level_m) & (z_m < hazard.floor.top_m)
        if self._graph.is_walking:
            is_climbing = z_m > hazard.floor.lower_level_m + _FOOT_TOLERANCE_M
            is_under_opening = positions[:, 2] + headrooms_m > hazard.floor.level_m
            is_level |= (z_m < hazard.floor.level_m) & (is_climbing | is_under_opening)
        return np.asarray(is_level & (np.hypot(dx, dy) < self._hazard_radius_m))

    def _list_nodes(
        self, position: NDArray[np.float64], distance_m: float, footprint: Footprint
    ) -> NDArray[np.int64]:
        """Return the indices at which a body's centre is within `distance_m` along x and y."""
        shape, spacing_m = self._graph.sizes.shape, self._graph.spacing_m
        anchor = (position[:2] - self._grid.origin[:2]) / spacing_m - footprint.side / 2
        x, y = (
            np.flatnonzero(np.abs(np.arange(count) - center) * spacing_m <= distance_m)
            for count, center in zip(shape[:2], anchor, strict=True)
        )
        return np.ravel_multi_index(np.ix_(x, y, np.arange(shape[2])), shape).ravel()

    def _get_pixels(
        self, plan: FloorPlan, positions: NDArray[np.float64]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        pixels = ((positions[..., :2] - self._grid.origin[:2]) / plan.pixel_m).astype(np.int64)
        return pixels[..., 0], pixels[..., 1]

    def _get_positions(self, nodes: NDArray[np.int64], footprint: Footprint) -> NDArray[np.float64]:
        graph = self._graph
        x, y = np.divmod(nodes // graph.sizes.shape[2], graph.sizes.shape[1])
        z_m = graph.floors.ravel()[nodes] + self._height_offset_m
        local = np.stack(
            [
                (x + footprint.side / 2) * graph.spacing_m,
                (y + footprint.side / 2) * graph.spacing_m,
                z_m,
            ]
        )
        return np.asarray(local.T + self._grid.origin)

    def _measure_passage(self, node: int) -> Passage:
        """The width is that of the free space across `node`, and at least the body's."""
        graph, footprint = self._graph, self._footprint
        x, y, z = map(int, np.unravel_index(node, graph.sizes.shape))
        floor_m, headroom_m = measure_body(graph, x, y, z, footprint)
        headroom_m = max(headroom_m - HEADROOM_ERROR_M * graph.is_walking, self._verified_height_m)
        x_m, y_m = ((index + footprint.side / 2) * graph.spacing_m for index in (x, y))
        return Passage(
            _round_position(np.add((x_m, y_m, floor_m + self._height_offset_m), self._grid.origin)),
            max(footprint.span, measure_chord(graph, x, y, z)) * graph.spacing_m,
            math.floor(headroom_m * 1000 + 0.01) / 1000,
        )

    def _find_tightest(self, query: _Query, passages: list[Passage]) -> Passage:
        """Return the width of the widest body that can follow the route, and where a wider stops.

        A body can fit at every point and yet not get from one to the next, as between two
        obstacles on a diagonal. So the width comes from searches along the route.
        """
        graph = self._graph
        points = np.array([passage.position for passage in passages])
        columns = ((points - self._grid.origin)[:, :2] / graph.spacing_m).astype(int)
        is_off_route = np.ones(graph.sizes.shape[:2], bool)
        is_off_route[tuple(columns.T)] = False
        # The area of the start is included, so that the sources equal those of a full search.
        start_nodes = self._list_nodes(np.array(query.start_m), _START_RADIUS_M, self._footprint)
        is_off_route.flat[start_nodes // graph.sizes.shape[2]] = False
        distances = ndimage.distance_transform_cdt(is_off_route)

        @functools.cache
        def find_obstruction(span: int) -> Passage | None:
            footprint = self._create_footprint(span)
            is_open = mark_anchors(graph, footprint, distances <= span + footprint.rounding)
            reason, _, parents = self._search_target(query, footprint, is_open)
            if reason is None:
                return None
            reached = KDTree(self._get_positions(np.flatnonzero(parents >= 0), footprint))
            radius_m = (span / 2 + 1.1) * graph.spacing_m
            is_reached = np.isfinite(reached.query(points, distance_upper_bound=radius_m)[0])
            return passages[int(np.flatnonzero(is_reached).max(initial=0))]

        spans = range(self._footprint.span + 1, round(MAX_WIDTH_M / graph.spacing_m) + 1)
        index = bisect.bisect(spans, False, key=lambda span: find_obstruction(span) is not None)
        passage = find_obstruction(spans[index]) if index < len(spans) else None
        passage = passage or min(passages, key=lambda passage: passage.headroom_m)
        passage = replace(passage, width_m=(self._footprint.span + index) * graph.spacing_m)
        # A wider body may start beyond the route's first points, or stop before its last ones.
        return min([passage, *passages], key=lambda passage: passage.width_m)

    def _list_tiles(self, points: list[Vector]) -> list[int]:
        grid, width_m = self._grid, self._footprint.span * self._graph.spacing_m
        low = np.subtract(points, grid.origin) - (width_m / 2, width_m / 2, self._height_offset_m)
        high = np.add(low, (width_m, width_m, self._body.height_m))
        corners = np.stack([low + 1e-6, high - 1e-6], axis=1)
        boxes = np.clip(corners // grid.tile_size_m, 0, np.subtract(grid.shape, 1)).astype(int)
        return sorted(
            {
                grid.get_tile_id(*index)
                for first, last in np.unique(boxes, axis=0)
                for index in itertools.product(*map(range, first, last + 1))
            }
        )


def _mark_all_anchors(graph: RouteGraph, footprint: Footprint) -> NDArray[np.bool_]:
    return mark_anchors(graph, footprint, np.ones(graph.sizes.shape[:2], bool))


def _trace_path(goal: int, parents: NDArray[np.int32]) -> list[int]:
    path = [goal]
    while parents[path[-1]] != path[-1]:
        path.append(int(parents[path[-1]]))
    return path[::-1]


def _round_position(position: NDArray[np.float64]) -> Vector:
    x, y, z = position.round(3).tolist()
    return x, y, z
