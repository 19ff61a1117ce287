"""Collapse of the slabs between floors: holes, tilted and fallen panels, and their rubble.

Debris lies only on intact slab and is solid down to it, so it encloses no void. The void under a
tilted panel is open at its sides. Debris leaves room to fly through every hole.
"""

import math
from typing import Final, Literal, NamedTuple

import numpy as np

from tilemesh.world.parking.collapse import FallenPanel
from tilemesh.world.parking.layout import SLAB_M, Layout, is_clear
from tilemesh.world.parking.primitives import (
    RASTER_M,
    Color,
    Material,
    MeshBuilder,
    Rectangle,
    snap_to_raster,
)

_BROKEN_CONCRETE: Final = (150, 142, 130)
_PANEL_TOP: Final = (112, 112, 116)
_RUBBLE: Final = (140, 118, 96)
_CLEARANCE_M: Final = 1.2
_MAX_CLEARANCE_SHARE: Final = 0.55
"""Of the headroom, so that low floors have debris too."""
_MIN_RUBBLE_OPENING_M2: Final = 1.5
_MIN_OPENING_M: Final = 0.5
_MAX_HOLE_ONLY_SIDE_M: Final = 2.5
"""An opening with a side of up to this length leaves no panel."""

DamageKind = Literal["hole", "tilted", "fallen"]
_WEIGHTED_KINDS: Final[tuple[DamageKind, ...]] = ("hole", "fallen", "fallen", "tilted", "tilted")


class Damage(NamedTuple):
    kind: DamageKind
    opening: Rectangle


def sample_damage(layout: Layout, collapse: float, random: np.random.Generator) -> list[Damage]:
    """Return the damage of one slab, whose openings add up to `collapse` of its area.

    The total is smaller only if the panels, which exclude stairwells, the ramp and the strips
    between columns, have less area than that.
    """
    remaining_m2 = collapse * layout.outline.area
    capacity_m2 = sum(panel.area for panel in layout.panels)
    damages = []
    for index in random.permutation(len(layout.panels)):
        if remaining_m2 < _MIN_OPENING_M**2:
            break
        panel = layout.panels[index]
        capacity_m2 -= panel.area
        is_small = random.random() < 0.25
        area_m2 = random.uniform(0.25, 4) if is_small else random.uniform(0.6, 1) * panel.area
        area_m2 = min(max(area_m2, remaining_m2 - capacity_m2), remaining_m2, panel.area)
        opening = _sample_rectangle(panel, area_m2, random)
        is_large = min(opening.width, opening.depth) > _MAX_HOLE_ONLY_SIDE_M
        kind = _WEIGHTED_KINDS[random.integers(len(_WEIGHTED_KINDS))] if is_large else "hole"
        damages.append(Damage(kind, opening))
        remaining_m2 -= opening.area
    return damages


def add_damage(
    builder: MeshBuilder,
    damage: Damage,
    slab_z: float,
    floor_height_m: float,
    openings_below: list[Rectangle],
    random: np.random.Generator,
) -> None:
    """Add the debris of one opening; above another opening, only a tilted panel is added."""
    is_supported = is_clear(damage.opening, openings_below)
    floor_z = slab_z - floor_height_m + SLAB_M / 2
    headroom_m, max_height_m = floor_height_m - SLAB_M, _compute_debris_height(floor_height_m)
    if damage.kind == "tilted":
        is_resting = is_supported and random.random() < 0.5
        drop_m = headroom_m if is_resting else random.uniform(0.6, 1) * max_height_m
        _add_tilted_panel(builder, damage.opening, slab_z, drop_m, random)
    elif is_supported and damage.kind == "fallen":
        _add_fallen_panel(builder, damage.opening, floor_z, max_height_m, random)
    elif is_supported and damage.opening.area >= _MIN_RUBBLE_OPENING_M2:
        height_m = min(max_height_m, 0.3 * math.sqrt(damage.opening.area))
        add_rubble_heap(builder, damage.opening, floor_z, height_m, random)


def add_collapse_debris(
    builder: MeshBuilder, panel: FallenPanel, floor_height_m: float, openings_below: list[Rectangle]
) -> None:
    """Add the debris of `panel`, unless the deck under it has fallen too."""
    if panel.debris_area and is_clear(panel.debris_area, openings_below):
        _add_fallen_panel(
            builder,
            panel.debris_area,
            (panel.floor - 1) * floor_height_m + SLAB_M / 2,
            min(panel.max_height_m, _compute_debris_height(floor_height_m)),
            np.random.default_rng(panel.seed),
        )


def add_rubble_heap(
    builder: MeshBuilder,
    area: Rectangle,
    floor_z: float,
    height_m: float,
    random: np.random.Generator,
) -> None:
    """Add a rough mound over `area`, with a few blocks embedded in it."""
    u, v = np.meshgrid(
        np.linspace(0, 1, max(4, round(area.width / 0.6))),
        np.linspace(0, 1, max(4, round(area.depth / 0.6))),
        indexing="ij",
    )
    profile = np.sin(np.pi * u) * np.sin(np.pi * v)
    z = floor_z - 0.02 + height_m * profile * random.uniform(0.65, 1, u.shape)
    points = np.stack([area.x0 + u * area.width, area.y0 + v * area.depth, z], axis=-1)
    quads = np.stack([points[:-1, :-1], points[1:, :-1], points[1:, 1:], points[:-1, 1:]], axis=2)
    quads = quads.reshape(-1, 4, 3)
    with builder.use_material(Material.RUBBLE):
        builder.add_quads(quads, np.outer(random.uniform(0.75, 1.2, len(quads)), _RUBBLE))
    for quad in random.permutation(quads)[: round(area.area / 8)]:
        bottom, top = quad.copy(), quad.copy()
        bottom[:, 2] = floor_z
        top[:, 2] = min(quad[:, 2].max() + random.uniform(0.2, 0.5), floor_z + height_m)
        builder.add_hexahedron(bottom, top, _vary_color(_BROKEN_CONCRETE, random))


def _compute_debris_height(floor_height_m: float) -> float:
    headroom_m = floor_height_m - SLAB_M
    return headroom_m - min(_CLEARANCE_M, _MAX_CLEARANCE_SHARE * headroom_m)


def _sample_rectangle(panel: Rectangle, area_m2: float, random: np.random.Generator) -> Rectangle:
    width_m = math.sqrt(area_m2) * random.uniform(0.8, 1.25)
    width_m = snap_to_raster(min(max(width_m, area_m2 / panel.depth, _MIN_OPENING_M), panel.width))
    depth_m = snap_to_raster(min(max(area_m2 / width_m, _MIN_OPENING_M), panel.depth))
    x = panel.x0 + snap_to_raster(random.uniform(0, panel.width - width_m))
    y = panel.y0 + snap_to_raster(random.uniform(0, panel.depth - depth_m))
    return Rectangle(x, y, x + width_m, y + depth_m)


def _add_tilted_panel(
    builder: MeshBuilder,
    opening: Rectangle,
    slab_z: float,
    drop_m: float,
    random: np.random.Generator,
) -> None:
    """Add a panel that is hinged at one edge of `opening` and descends by up to `drop_m`."""
    corners = np.roll(opening.get_corners(slab_z), random.integers(4), axis=0)
    span = corners[3] - corners[0]
    length_m = float(np.linalg.norm(span))
    drop_m = min(drop_m, 0.65 * length_m)
    corners[2:] -= span * (1 - math.sqrt(1 - (drop_m / length_m) ** 2))
    corners[2:, 2] -= drop_m
    half_thickness = np.array([0, 0, SLAB_M / 2])
    builder.add_hexahedron(
        corners - half_thickness,
        corners + half_thickness,
        _vary_color(_BROKEN_CONCRETE, random),
        _vary_color(_PANEL_TOP, random),
    )


def _add_fallen_panel(
    builder: MeshBuilder,
    opening: Rectangle,
    floor_z: float,
    max_height_m: float,
    random: np.random.Generator,
) -> None:
    """Add a panel that broke in two, each piece inclined on solid rubble."""
    area = opening.expand(-RASTER_M, -RASTER_M)
    break_x = area.x0 + area.width * random.uniform(0.35, 0.65)
    for piece in (area._replace(x1=break_x), area._replace(x0=break_x)):
        first, second = random.dirichlet([2, 2]) * random.uniform(0.5, 1) * (max_height_m - SLAB_M)
        lift_m = np.roll([0, first, first + second, second], random.integers(4))
        underside = piece.get_corners(floor_z + lift_m)
        with builder.use_material(Material.RUBBLE):
            builder.add_hexahedron(piece.get_corners(floor_z - 0.02), underside, _RUBBLE)
        builder.add_hexahedron(
            underside,
            piece.get_corners(floor_z + lift_m + SLAB_M),
            _vary_color(_BROKEN_CONCRETE, random),
            _vary_color(_PANEL_TOP, random),
        )


def _vary_color(color: Color, random: np.random.Generator) -> Color:
    brightness = random.uniform(0.85, 1.15)
    return color[0] * brightness, color[1] * brightness, color[2] * brightness
