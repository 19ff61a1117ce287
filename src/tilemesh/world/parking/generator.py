"""Generates a damaged parking structure from a seed.

Floor boundary planes are at multiples of `floor_height_m`, with slabs centred on them. The ground
slab, the roof and the outer walls are closed except for the entrances, and their inner faces lie
inside the bounds. Stairwells are undamaged, so every floor is reachable.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np

from tilemesh.protocol.geometry import Vector
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import BuildingSection, Scenario
from tilemesh.world.arrays import FloatArray
from tilemesh.world.building import Building, SlabHole
from tilemesh.world.motion.flight import FlightPlan
from tilemesh.world.parking.collapse import CollapseSampler, FallenPanel
from tilemesh.world.parking.damage import (
    Damage,
    add_collapse_debris,
    add_damage,
    add_rubble_heap,
    sample_damage,
)
from tilemesh.world.parking.layout import (
    FLOOR_LANDING_M,
    SLAB_M,
    STAIRWELL_WIDTH_M,
    WALL_M,
    Layout,
    is_clear,
    plan_layout,
)
from tilemesh.world.parking.materials import create_texture
from tilemesh.world.parking.primitives import Material, MeshBuilder, Rectangle
from tilemesh.world.parking.structure import add_slab, add_stairs_and_ramp, add_walls

_COLLAPSE_STREAM: Final = 3
_STALL_OCCUPANCY: Final = 0.25
_CAR_COLORS: Final = [
    (176, 32, 36),
    (36, 72, 150),
    (228, 228, 230),
    (48, 48, 54),
    (160, 166, 172),
    (40, 110, 76),
    (220, 170, 40),
]
_GLASS: Final = (44, 60, 76)
_TYRES: Final = (30, 30, 32)


def generate_parking(
    section: BuildingSection, seed: int, fallen_panels: Sequence[FallenPanel] = ()
) -> Building:
    """Return the building; raises ScenarioError if the stairwells do not fit.

    `fallen_panels` take what stood on them along, and change nothing else.
    """
    random = np.random.default_rng(seed)
    layout = plan_layout(section)
    damages = _sample_slabs(layout, section.collapse, random)
    builder = _build_structure(layout, damages, fallen_panels, section.collapse, random)
    vertices, faces, colors = builder.build_mesh()
    texture = None
    if section.textures:
        triangles = vertices[:, layout.axes][faces]
        texture = create_texture(triangles, colors, builder.list_face_materials(), seed)
    axes = layout.axes

    def orient_point(*point: float) -> Vector:
        return float(point[axes[0]]), float(point[axes[1]]), float(point[2])

    levels = tuple(float(floor * section.floor_height_m) for floor in range(section.floors))
    holes = [
        (floor, opening)
        for floor, slab in enumerate(damages)
        for kind, opening in slab
        if kind != "tilted"
    ]
    holes += [(panel.floor, panel.opening) for panel in fallen_panels]
    return Building(
        vertices=np.ascontiguousarray(vertices[:, axes]),
        faces=faces,
        face_colors=colors,
        bounds=(
            (0.0, 0.0, 0.0),
            orient_point(*layout.outline[2:], section.floors * section.floor_height_m),
        ),
        floor_levels_m=levels,
        entrance=orient_point(layout.entrance.center[0], 1.25, 1.25 * layout.vertical_scale),
        generated=True,
        extra_entrances=tuple(
            orient_point(*area.center, 1.25 * layout.vertical_scale)
            for area in layout.extra_entrances
        ),
        holes=tuple(
            SlabHole(orient_point(x0, y0, 0)[:2], orient_point(x1, y1, 0)[:2], levels[floor])
            for floor, (x0, y0, x1, y1) in holes
        ),
        landings=tuple(orient_point(*point) for point in _list_landings(layout)),
        texture=texture,
    )


def generate_collapses(
    scenario: Scenario, flight_plan: FlightPlan
) -> Iterator[tuple[float, Building]]:
    """Yield the time of each `collapse` fault and the building after it, in order of time."""
    section, faults = scenario.building, scenario.faults
    collapses = sorted((f.at_s, index) for index, f in enumerate(faults) if f.kind == "collapse")
    if not collapses:
        return
    layout = plan_layout(section)
    damages = _sample_slabs(layout, section.collapse, np.random.default_rng(scenario.seed))
    openings = [[damage.opening for damage in slab] for slab in damages]
    sampler = CollapseSampler(layout, openings, flight_plan, scenario.swarm.radius_m)
    random = np.random.default_rng([scenario.seed, _COLLAPSE_STREAM])
    fallen_panels: list[FallenPanel] = []
    for at_s, index in collapses:
        floors = faults[index].floors or range(section.floors)
        panels = sampler.sample_panels(floors, random)
        if not panels:
            raise ScenarioError(
                f"faults[{index}]: no slab on floors {list(floors)} is left to fall at {at_s:g} s; "
                "reduce building.collapse or choose other floors"
            )
        fallen_panels += panels
        yield at_s, generate_parking(section, scenario.seed, fallen_panels)


def _sample_slabs(
    layout: Layout, collapse: float, random: np.random.Generator
) -> list[list[Damage]]:
    """Return the damage of each slab, the intact ground and roof included."""
    return [
        [],
        *(sample_damage(layout, collapse, random) for _ in range(layout.floor_count - 1)),
        [],
    ]


def _build_structure(
    layout: Layout,
    damages: list[list[Damage]],
    fallen_panels: Sequence[FallenPanel],
    collapse: float,
    random: np.random.Generator,
) -> MeshBuilder:
    builder = MeshBuilder()
    height_m = layout.floor_height_m
    passages = [stairwell.opening for stairwell in layout.stairwells]
    passages += [layout.ramp] if layout.ramp else []
    for floor in range(layout.floor_count):
        z = floor * height_m
        openings = [damage.opening for damage in damages[floor]]
        fallen = [panel.opening for panel in fallen_panels if panel.floor == floor]
        add_slab(builder, layout, z, openings + passages + fallen if floor else [], random)
        add_walls(builder, layout, floor)
        if floor + 1 < layout.floor_count:
            add_stairs_and_ramp(builder, layout, floor)
        for damage in damages[floor + 1]:
            with builder.discard_if(
                damage.kind != "tilted" and not is_clear(damage.opening, fallen)
            ):
                add_damage(builder, damage, z + height_m, height_m, openings, random)
        for panel in fallen_panels:
            if panel.floor == floor + 1:
                add_collapse_debris(builder, panel, height_m, fallen)
        obstacles = openings + [damage.opening for damage in damages[floor + 1]]
        _add_stall_contents(builder, layout, z + SLAB_M / 2, obstacles, fallen, collapse, random)
    add_slab(builder, layout, layout.floor_count * height_m, [], random)
    return builder


def _add_stall_contents(
    builder: MeshBuilder,
    layout: Layout,
    floor_z: float,
    obstacles: list[Rectangle],
    fallen_openings: list[Rectangle],
    collapse: float,
    random: np.random.Generator,
) -> None:
    """Add cars and rubble heaps to stalls, never to two adjacent ones."""
    occupied = list(obstacles)
    max_count = len(obstacles) + math.ceil(_STALL_OCCUPANCY * len(layout.stalls))
    for index in random.permutation(len(layout.stalls)):
        stall = layout.stalls[index]
        if len(occupied) == max_count or not is_clear(stall, occupied):
            continue
        occupied.append(stall.expand(1, 0))
        with builder.discard_if(not is_clear(stall, fallen_openings)):
            if random.random() >= collapse / 2:
                with builder.use_material(Material.BODYWORK):
                    _add_car(builder, stall.center, floor_z, layout.vertical_scale, random)
            else:
                height_m = random.uniform(0.6, 1)
                add_rubble_heap(builder, stall.expand(0, -1), floor_z, height_m, random)


def _add_car(
    builder: MeshBuilder,
    center: tuple[float, float],
    floor_z: float,
    vertical_scale: float,
    random: np.random.Generator,
) -> None:
    """Add a car along y that is solid down to the floor."""
    half_width, half_length = random.uniform(0.85, 0.95), random.uniform(1.9, 2.25)
    belt_m = random.uniform(0.8, 1.0)
    roof_m = belt_m + random.uniform(0.5, 0.65)
    yaw = random.uniform(-0.08, 0.08) + np.pi * random.integers(2)
    rotation = np.array([[np.cos(yaw), np.sin(yaw), 0], [-np.sin(yaw), np.cos(yaw), 0], [0, 0, 1]])

    def compute_outline(inset_m: float, rear: float, front: float, z: float) -> FloatArray:
        x = half_width - inset_m
        outline = Rectangle(-x, rear * half_length, x, front * half_length).get_corners(z)
        outline[:, 2] *= vertical_scale
        corners: FloatArray = outline @ rotation + np.array([*center, floor_z])
        return corners

    color = _CAR_COLORS[random.integers(len(_CAR_COLORS))]
    sill = compute_outline(0, -1, 1, 0.3)
    builder.add_hexahedron(compute_outline(0.05, -0.9, 0.9, 0), sill, _TYRES)
    builder.add_hexahedron(sill, compute_outline(0.03, -0.97, 0.95, belt_m), color)
    builder.add_hexahedron(
        compute_outline(0.05, -0.8, 0.45, belt_m),
        compute_outline(0.2, -0.6, 0.15, roof_m),
        _GLASS,
        color,
    )


def _list_landings(layout: Layout) -> list[Vector]:
    """Return a point above every floor landing: the middle floor first, then other floors."""
    floors = [
        (layout.floor_count // 2 + step) % layout.floor_count for step in range(layout.floor_count)
    ]
    floors = floors[::3] + floors[1::3] + floors[2::3]
    landings = []
    for shift in range(len(layout.stairwells)):
        for index, floor in enumerate(floors):
            stairwell = layout.stairwells[(index + shift) % len(layout.stairwells)]
            area = stairwell.get_rectangle(0, WALL_M, STAIRWELL_WIDTH_M, WALL_M + FLOOR_LANDING_M)
            z = floor * layout.floor_height_m + 1.5 * layout.vertical_scale
            landings.append((*area.center, z))
    return landings
