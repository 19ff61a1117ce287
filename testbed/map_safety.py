"""Compares the tablet's plans, ROS maps and routes with ray casts into the true building.

A count that starts with "unsafe" is of something that the tablet calls verified, and must be 0. One
that starts with "mapped only" is of an error in floor that it shows as unverified. A verdict holds
as of the scout's visit, so a slab that falls in flight counts where the plan shows it.
"""

from collections import Counter
from dataclasses import replace

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.spatial import KDTree

from testbed.hazard_buildings import FALL_S, add_fallen_slabs
from testbed.walkable_space import RAY_OFFSET_M, list_reachable_points
from tilemesh.graphics.triangles import compute_area_vectors
from tilemesh.model.verification.layer import Verdict
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.viewer.archive import find_tablet_directory
from tilemesh.viewer.exports.occupancy_maps import mark_drivable_pixels
from tilemesh.viewer.floor_plan import WALKABLE_SPACES, Space
from tilemesh.viewer.routing import DEFAULT_PERSON
from tilemesh.viewer.tablet_map import TabletMap
from tilemesh.world.raycast import RayCaster
from tilemesh.world.world import load_building

LIFT_M = 0.45
"""Rays start this far above a mapped floor."""
DROP_M = 0.65
MAX_STEP_M = 0.5
KERB_M = 0.15
STEP_M = 0.1
"""Between adjacent samples of the surface: the side of a kerb, a low bar or a slab."""
DEBRIS_M = 0.15
"""A plan shows a fallen slab where its floor has risen by this much."""
HEADROOM_TOLERANCE_M = 0.05
"""Of floor that is only mapped. Verified floor has none."""
PIXEL_M = 0.25
LEDGE_M = 0.5 - PIXEL_M / 2
"""The stated distance from drops, less the rounding of an edge to pixels."""
SAMPLE_OFFSETS_M = 0.018 * (np.argwhere(np.ones((13, 13, 1))) - (6, 6, 0))
"""Rays at these hit each bar of 20 mm that is more than 17 mm inside a pixel."""
ANGLES = np.arange(16) * np.pi / 8
DIRECTIONS = np.column_stack([np.cos(ANGLES), np.sin(ANGLES), 0 * ANGLES])


def measure_distances(caster, points, direction, lift_m=LIFT_M):
    return caster.cast(points + RAY_OFFSET_M + (0, 0, lift_m), direction)[0]


def measure_depths(caster, points):
    return measure_distances(caster, points, (0, 0, -1)) - LIFT_M


def measure_headrooms(caster, points):
    return sum(measure_distances(caster, points, (0, 0, z)) for z in (-1, 1))


def mark_wall_points(caster, points):
    """Mark the `points` just inside a wall, from which vertical rays pass through the slab."""
    normals = compute_area_vectors(caster.building.vertices[caster.building.faces].astype(float))
    hits = [caster.cast(points + RAY_OFFSET_M + (0, 0, LIFT_M), d, PIXEL_M)[1] for d in DIRECTIONS]
    return np.any(
        [
            (faces >= 0) & (normals[faces] @ d > 0)
            for faces, d in zip(hits, DIRECTIONS, strict=True)
        ],
        axis=0,
    )


def mark_drops(caster, points, direction, distance_m):
    """Mark the `points` from which a free move of `distance_m` ends over a drop."""
    is_open = measure_distances(caster, points, direction) > distance_m
    return is_open & (measure_depths(caster, points + direction * distance_m) > DROP_M)


def mark_near_drops(caster, points, radius_m):
    distances_m = np.arange(radius_m, 0, -PIXEL_M / 2)
    marks = [mark_drops(caster, points, d, r) for d in DIRECTIONS for r in distances_m]
    return np.any(marks, axis=0)


def check_verified_pixels(caster, plan, positions):
    """Test the whole area of each verified pixel, from its true surface up to a person's height."""
    points, is_drivable = positions[plan.is_verified], mark_drivable_pixels(plan)[plan.is_verified]
    heights_m = np.where(plan.verdicts == Verdict.LOW, 1.5, 1.8)[plan.is_verified]
    points[:, 2] -= measure_depths(caster, points).clip(max=LIFT_M)
    samples, shape = (
        (points[:, None] + SAMPLE_OFFSETS_M).reshape(-1, 3),
        (-1, len(SAMPLE_OFFSETS_M)),
    )
    depths_m = measure_depths(caster, samples).reshape(shape).clip(max=10)
    clear_m = (LIFT_M + measure_distances(caster, samples, (0, 0, 1))).reshape(shape).min(axis=1)
    is_obstructed = clear_m < heights_m
    for direction in DIRECTIONS:  # A vertical ray inside a wall meets nothing.
        reach_m = SAMPLE_OFFSETS_M.max() / np.abs(direction).max()
        is_obstructed |= measure_distances(caster, points, direction, LIFT_M + 0.05) < reach_m
    is_overstated = plan.headroom_m[plan.is_verified] > measure_headrooms(caster, points)
    squares_m = depths_m.reshape(-1, 13, 13).clip(max=MAX_STEP_M)
    steps_m = [np.abs(np.diff(squares_m, axis=axis)).max(axis=(1, 2)) for axis in (1, 2)]
    return {
        "verified pixels": points,
        "unsafe: verified pixel has a step or a low bar": points[np.maximum(*steps_m) >= STEP_M],
        "unsafe: verified pixel over a drop": points[depths_m.max(axis=1) > MAX_STEP_M],
        "unsafe: verified pixel is obstructed": points[is_obstructed],
        "unsafe: verified pixel overstates its headroom": points[is_overstated],
        "unsafe: obstacle in a drivable pixel": points[
            is_drivable & (np.ptp(depths_m, axis=1) > KERB_M)
        ],
    }


def locate_pixels(plan, origin):
    x, y = (np.indices(plan.spaces.shape) + 0.5) * plan.pixel_m
    return np.stack([x + origin[0], y + origin[1], plan.floor.level_m + plan.elevation_m], -1)


def check_plan(caster, plan, origin):
    """Return the true surface points, or the pixels' positions, by the name of their count."""
    positions = locate_pixels(plan, origin)
    is_walkable, is_drivable = np.isin(plan.spaces, WALKABLE_SPACES), mark_drivable_pixels(plan)
    is_walkable[is_walkable] = ~mark_wall_points(caster, positions[is_walkable])
    points = positions[is_walkable]
    depths_m = measure_depths(caster, points)
    true_z = np.full(plan.spaces.shape, np.nan)
    true_z[is_walkable] = points[:, 2] - depths_m.clip(max=10)
    windows = sliding_window_view(np.pad(true_z, 2, constant_values=np.nan), (5, 5))
    is_flat = (np.ptp(windows, axis=(2, 3)) < 0.02) & (np.abs(true_z - plan.floor.level_m) < 0.16)
    true_z[~is_drivable] = np.nan
    is_marked = np.isin(plan.spaces, (Space.HOLE, Space.BLOCKED))
    is_verified = plan.is_verified[is_walkable]
    is_edge, is_kerb = np.zeros(len(points), bool), np.zeros_like(is_walkable)
    for direction in DIRECTIONS[::4].round().astype(int):
        shift = -direction[:2]
        is_unmarked = ~np.roll(is_marked, shift, (0, 1))[is_walkable]
        is_edge |= is_unmarked & mark_drops(caster, points, direction, plan.pixel_m)
        is_kerb |= true_z - np.roll(true_z, shift, (0, 1)) > KERB_M
    excess_m = plan.headroom_m[is_walkable] - measure_headrooms(caster, points)
    return {
        **check_verified_pixels(caster, plan, positions),
        "walkable pixels": points,
        "unsafe: verified pixel beside an unmarked drop": points[is_edge & is_verified],
        "mapped only: walkable pixel over a drop": points[depths_m > DROP_M],
        "mapped only: walkable pixel beside an unmarked drop": points[is_edge & ~is_verified],
        "mapped only: pixel overstates its headroom": points[excess_m > HEADROOM_TOLERANCE_M],
        "drivable pixels": positions[is_drivable],
        "unsafe: kerb between drivable pixels": positions[is_kerb],
        "false alarm: flat verified pixel is not drivable": positions[
            is_flat & plan.is_verified & ~is_drivable
        ],
    }


def check_decks(caster, plans, origin, points):
    """Look up the walkable `points` that are clear of drops, on the plan that shows them best."""
    points = points[~mark_near_drops(caster, points, 3 * PIXEL_M)]
    pixels = tuple(((points - origin)[:, :2] // plans[0].pixel_m).astype(int).T)
    spaces = np.array([plan.spaces[pixels] for plan in plans])
    errors_m = np.abs([p.floor.level_m + p.elevation_m[pixels] - points[:, 2] for p in plans])
    is_shown = (np.isin(spaces, WALKABLE_SPACES) & (errors_m < LIFT_M)).any(axis=0)
    nearest_spaces = np.choose(errors_m.argmin(axis=0), spaces)
    is_verified = np.array([plan.is_verified[pixels] for plan in plans]) & (errors_m < LIFT_M)
    return {
        "true floor points": points,
        "false alarm: true floor is walkable on no plan": points[~is_shown],
        "false alarm: true floor is red": points[~is_shown & (nearest_spaces == Space.HOLE)],
        "false alarm: true floor is black": points[~is_shown & (nearest_spaces == Space.BLOCKED)],
        "true floor is verified": points[is_verified.any(axis=0)],
    }


def mark_stretches(route, stretches):
    is_marked = np.zeros(len(route.points), bool)
    for stretch in stretches:
        is_marked[stretch.first_index : stretch.last_index + 1] = True
    return is_marked


def check_route(caster, route):
    """Return the points of `route` by the name of their count."""
    points = np.array(route.points)
    ranges_m = np.array([measure_distances(caster, points, d, lift_m=0.9) for d in DIRECTIONS])
    widths_m = sum(np.split(ranges_m, 2)).min(axis=0)
    steps = np.diff(points, axis=0, append=points[-1:] + RAY_OFFSET_M)
    lifts_m = np.arange(DROP_M, DEFAULT_PERSON.height_m - 0.1, 0.015)
    hits = [caster.cast(np.add(points, (0, 0, lift_m)), steps, 1.0)[1] >= 0 for lift_m in lifts_m]
    is_warned = mark_stretches(route, route.drop_stretches)
    samples = points[:, None] + np.linspace(0, 1, 25)[:, None] * steps[:, None]
    depths_m = measure_depths(caster, samples.reshape(-1, 3)).reshape(len(points), -1)
    marks = {
        "route over a step or a low bar": (
            np.abs(np.diff(depths_m.clip(max=MAX_STEP_M))).max(axis=1) >= STEP_M
        ),
        "route over a drop": measure_depths(caster, points) > DROP_M,
        "route beside a drop with no warning": mark_near_drops(caster, points, LEDGE_M)
        & ~is_warned,
        "route through a surface": np.any(hits, axis=0),
    }
    is_unverified = mark_stretches(route, route.unverified_stretches)
    findings = {f"unsafe: {name}": points[mark & ~is_unverified] for name, mark in marks.items()}
    findings |= {
        f"mapped only: {name}": points[mark & is_unverified] for name, mark in marks.items()
    }
    kind, tolerance_m = (
        ("unsafe", 0) if route.is_verified else ("mapped only", HEADROOM_TOLERANCE_M)
    )
    is_too_high = route.min_headroom_m > measure_headrooms(caster, points) + tolerance_m
    findings[f"{kind}: route overstates its headroom"] = points[is_too_high]
    findings[f"{kind}: route overstates its width"] = points[route.tightest.width_m > widths_m]
    findings["verified routes"] = points[: int(route.is_verified)]
    is_near_drop = mark_near_drops(caster, points, 1.0)
    findings["false alarm: warning with no drop within 1 m"] = points[
        [
            s.first_index
            for s in route.drop_stretches
            if not is_near_drop[mark_stretches(route, [s])].any()
        ]
    ]
    return findings


def list_plans(tablet_map, snapshot):
    return [
        tablet_map.get_floor_plan(snapshot, deck)
        for floor in tablet_map.floors
        for deck in (floor, *tablet_map.list_decks(snapshot, floor))
    ]


def check_debris(tablet_map, building, fallen, at_s):
    """Return the mapped debris that has been verified since before the fall, as a finding.

    Also return a function that tells which positions are near a part of a slab that is not mapped.
    """
    grid, first = tablet_map.grid, len(building.faces)
    caster = RayCaster(replace(fallen, faces=fallen.faces[first:]))
    times_s = [*np.arange(FALL_S, min(at_s, FALL_S + 60), 4), at_s]
    plans_by_time = [list_plans(tablet_map, tablet_map.archive.read_snapshot(t)) for t in times_s]
    points = locate_pixels(plans_by_time[0][0], grid.origin)
    points[..., 2] = grid.origin[2]
    samples = (points[:, :, None] + SAMPLE_OFFSETS_M[::6]).reshape(-1, 3)
    rises_m = measure_distances(caster, samples, (0, 0, 1), 0).reshape(*points.shape[:2], -1)
    points[..., 2] += rises_m.min(axis=2)  # The slabs' undersides; infinite beside them.
    is_kept = np.isfinite(points[..., 2])
    for plans in plans_by_time:
        heights_m = np.array([p.floor.level_m + p.elevation_m - points[..., 2] for p in plans])
        is_shown = np.isin([p.spaces for p in plans], WALKABLE_SPACES) & (np.abs(heights_m) < 1)
        is_kept &= (is_shown & [plan.is_verified for plan in plans]).any(axis=0)
    is_mapped = (is_shown & (heights_m >= DEBRIS_M)).any(axis=0)
    unmapped = KDTree(points[np.isfinite(points[..., 2]) & ~is_mapped, :2])
    return (
        {"unsafe: debris has the verification of the floor under it": points[is_kept & is_mapped]},
        lambda positions: unmapped.query(positions[:, :2])[0] < 1.5 * PIXEL_M,
    )


def check_with_debris(check, casters, mark_unmapped, *arguments):
    """Return the findings of `check` after the fall, but near unmapped debris those of before."""
    if mark_unmapped is None:
        return check(casters[0], *arguments)
    before, after = (check(caster, *arguments) for caster in casters)
    for name, points in after.items():
        if name.startswith("unsafe"):  # A verdict from after the fall is right for the slab.
            distances_m = KDTree(before[name][:, :2]).query(points[:, :2])[0]
            after[name] = points[~mark_unmapped(points) | (distances_m < 1e-3)]
    return after


def list_findings(run_directory, times_s, route_count):
    """Yield (at_s, name, positions). A route counts once, at its first such position."""
    building = load_building(RunDirectory(run_directory).read_scenario())
    fallen = add_fallen_slabs(building, run_directory.parent)
    casters = [RayCaster(item) for item in (building, fallen) if item]
    caster, tablet_map = casters[0], TabletMap(find_tablet_directory(run_directory))
    origin, random = tablet_map.grid.origin, np.random.default_rng(0)
    points = list_reachable_points(caster, DEFAULT_PERSON.width_m, DEFAULT_PERSON.height_m)
    wall_counts = np.isfinite([measure_distances(caster, points, d) for d in DIRECTIONS]).sum(
        axis=0
    )
    points = random.permutation(points[wall_counts > len(DIRECTIONS) / 2])[:5000]
    for at_s in times_s:
        snapshot = tablet_map.archive.read_snapshot(at_s)
        plans = list_plans(tablet_map, snapshot)
        has_debris = fallen and at_s > FALL_S
        debris, mark_unmapped = (
            check_debris(tablet_map, building, fallen, at_s) if has_debris else ({}, None)
        )
        findings = [check_with_debris(check_plan, casters, mark_unmapped, p, origin) for p in plans]
        findings += [debris, check_decks(caster, plans, origin, points)]
        for start, target in points[: 2 * route_count].reshape(-1, 2, 3):
            floor = min(tablet_map.floors, key=lambda floor: abs(floor.level_m - target[2]))
            start_m = tuple(np.add(start, (0, 0, 1)))
            route = tablet_map.find_route(
                snapshot, DEFAULT_PERSON, floor, *target[:2], start=start_m, z_m=target[2]
            )
            findings.append({"false alarm: no route" if route.reason else "routes": target[None]})
            if not route.reason:
                finding = check_with_debris(check_route, casters, mark_unmapped, route)
                findings.append({name: positions[:1] for name, positions in finding.items()})
        yield from ((at_s, *item) for finding in findings for item in finding.items())


def count_findings(run_directory, times_s, route_count):
    """Return a Counter for each of `times_s`."""
    counts = {at_s: Counter() for at_s in times_s}
    for at_s, name, positions in list_findings(run_directory, times_s, route_count):
        counts[at_s][name] += len(positions)
    return counts
