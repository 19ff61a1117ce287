"""Finds the settings of a world that are valid but probably unintended."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from tilemesh.nodes.replica.node import estimate_min_memory_bytes
from tilemesh.world.building import Building
from tilemesh.world.inspection.description import count_hops
from tilemesh.world.motion.flight import Z
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World

_MAX_PLAUSIBLE_SIZE_M: Final = 500
_MIN_PLAUSIBLE_SIZE_M: Final = 2
_SPARE_MEMORY_BYTES: Final = 250_000
_FLASH_BYTES_PER_TILE: Final = 12_000
_MAX_OUT_OF_RANGE_SHARE: Final = 0.2


def check_building(building: Building) -> Iterator[str]:
    """Yield the loader's warnings, and one if the size indicates a wrong unit."""
    yield from building.warnings
    size_m = np.ptp(building.vertices.clip(*building.bounds), axis=0).max()
    if not building.generated and not _MIN_PLAUSIBLE_SIZE_M <= size_m <= _MAX_PLAUSIBLE_SIZE_M:
        key = "building.scale (metres per unit)" if len(building.faces) else "building.depth_scale"
        yield f"The building is {size_m:,.1f} m long. If that is wrong, set {key}."


def check_mission(world: World) -> Iterator[str]:
    """Yield warnings about the flights, the radio links and the faults."""
    scenario, plan = world.scenario, world.create_mission_plan(b"")
    yield from world.flight_plan.warnings
    if not scenario.swarm.is_exploring:
        yield from _check_stations(world)
    if (end_s := world.flight_plan.sweep_end_s) > scenario.duration_s:
        yield (
            f"The first sweep ends at {end_s:.0f} s, after duration_s = {scenario.duration_s:g}. "
            "Raise duration_s or swarm.drones."
        )
    flight_s = max(scout.sweep_end_s - scout.launch_s for scout in world.flight_plan.scout_flights)
    if (limit_s := scenario.swarm.flight_time_s) and flight_s > limit_s:
        yield f"A scout's first sweep takes {flight_s:.0f} s; swarm.flight_time_s is {limit_s:g}."
    copy_count = 3 * world.grid.tile_count / plan.replica_count
    if (flash_bytes := copy_count * _FLASH_BYTES_PER_TILE) > scenario.swarm.flash_bytes:
        yield (
            f"A replica needs about {flash_bytes:,.0f} bytes of flash, and swarm.flash_bytes is "
            f"{scenario.swarm.flash_bytes:,}. Shards take no writes once their disks are full."
        )
    memory_bytes = estimate_min_memory_bytes(plan.drone_count - plan.replica_count)
    if memory_bytes + _SPARE_MEMORY_BYTES > scenario.swarm.memory_bytes:
        yield (
            f"A replica needs at least {memory_bytes:,} bytes of memory under load, and "
            f"swarm.memory_bytes is {scenario.swarm.memory_bytes:,}. That leaves little for "
            "caches, and scouts that are out of range soon shed samples."
        )
    for index, fault in enumerate(scenario.faults):
        if fault.at_s >= scenario.duration_s + scenario.drain_s:
            yield f"faults[{index}].at_s = {fault.at_s:g} is after the end of the mission."
    floors = sorted(set(range(len(world.building.floor_levels_m))) - _list_visited_floors(world))
    if floors and not world.recording:
        effect = (
            "The reference sweep has no scout" if scenario.swarm.is_exploring else "No scout flies"
        )
        yield f"{effect} on floors {floors}. Check building.entrance and swarm.drones."


def _check_stations(world: World) -> Iterator[str]:
    if isolated_count := np.isinf(count_hops(world)).sum():
        yield (
            f"{isolated_count} replicas have no radio path to the tablet. "
            "Raise swarm.replicas or radio.range_m."
        )
    if (share := _measure_out_of_range_share(world)) > _MAX_OUT_OF_RANGE_SHARE:
        yield (
            f"Scouts are out of range of every replica for {share:.0%} of the first sweep. "
            "Raise swarm.replicas or radio.range_m."
        )


def _list_visited_floors(world: World) -> set[int]:
    plan = world.create_mission_plan(b"")
    return {
        plan.get_floor(z)
        for scout in world.flight_plan.scout_flights
        for z in scout.keyframes[:, Z]
    }


def _measure_out_of_range_share(world: World) -> float:
    site = RadioSite(world)
    is_in_range = [
        any(
            site.compute_nominal_distance(position, station.position) <= site.radio.range_m
            for station in world.flight_plan.stations[1:]
        )
        for scout in world.flight_plan.scout_flights
        for position in map(scout.get_position, np.linspace(scout.arrival_s, scout.sweep_end_s, 8))
    ]
    return 1 - float(np.mean(is_in_range))
