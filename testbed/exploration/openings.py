"""A tower whose floors are joined only by large openings, which rods or a collapse can obstruct."""

import random

from testbed.exploration.buildings import Site
from tilemesh.world.world import build_world

LEVELS_M = (0, 3, 6, 9, 12)
_SIDE_M = 5.0
_SETTINGS = (
    "building.floor_levels_m=[0, 3, 6, 9, 12]",
    "swarm.launch_interval_s=1",
    "faults=[]",
)


def create_tower(seed, rod_count=0, is_collapsed=False):
    """Each slab has two openings. The first ones form a shaft, which the collapse plugs."""
    generator, site = random.Random(f"tower/{seed}"), Site(20, entrance=(1.5, 1.5, 1.25))
    site.add_shell(20, 16, LEVELS_M)
    for level_m in LEVELS_M[1:]:
        shaft = generator.uniform(3, 5), generator.uniform(3, 5)
        for x, y in shaft, (generator.uniform(12, 14), generator.uniform(1, 10)):
            site.cut_box((x, x + _SIDE_M), (y, y + _SIDE_M), (level_m - 0.5, level_m + 0.5))
            for _ in range(rod_count):
                start_y, end_y = (y + generator.uniform(0, _SIDE_M) for _ in range(2))
                end = x + generator.uniform(1, _SIDE_M), end_y, level_m - generator.uniform(0, 1)
                site.add_rod((x, start_y, level_m - 0.1), end)
        if is_collapsed and level_m == LEVELS_M[2]:
            center = shaft[0] + _SIDE_M / 2, shaft[1] + _SIDE_M / 2, level_m
            site.add_debris(center, (_SIDE_M + 1, _SIDE_M + 1, 0.25), (0.05, 0, 0))
    return site


def build_tower_world(directory, seed, *overrides, rod_count=0, collapse_s=None):
    settings = *_SETTINGS, f"seed={seed}", *overrides
    world = build_world(create_tower(seed, rod_count).load_scenario(directory, *settings))
    if collapse_s is not None:
        site = create_tower(seed, rod_count, is_collapsed=True)
        collapsed = build_world(site.load_scenario(directory, *settings))
        world.collapse_times_s = (collapse_s,)
        world._buildings.append(collapsed.building)
        world._sources.append(collapsed._sources[0])
    return world


def build_open_sided_world(directory):
    """Decks with parapets, joined only by the open air."""
    levels_m, site = (0, 5, 10, 15), Site(16, entrance=(12, -1, 1.25))
    site.add_terrain(24, 12, 4)
    for level_m in (*levels_m, 20):
        site.add_box((0, 24), (0, 12), (level_m - 0.6, level_m + 2))
        site.cut_box((0.5, 23.5), (0.5, 11.5), (level_m, level_m + 2))
    settings = f"building.floor_levels_m={list(levels_m)}", "faults=[]"
    return build_world(site.load_scenario(directory, *settings))
