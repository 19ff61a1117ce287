"""Checks of a scenario that involve several keys or the file system."""

from itertools import pairwise
from pathlib import Path
from typing import Final

from tilemesh.protocol.mission import MAX_JOINED_COUNT, count_sortie_epochs
from tilemesh.protocol.versions import EPOCH_COUNT
from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.launches import list_launches
from tilemesh.scenario.schema import (
    MIN_REPLICA_COUNT,
    BuildingSection,
    Fault,
    Scenario,
    SwarmSection,
)

_FILE_KEYS: Final = ("path", "scale", "up_axis", "floor_levels_m", "bounds")
_CAMERA_KEYS: Final = ("intrinsics", "color_intrinsics", "depth_scale", "time_unit")
_POSE_KEYS: Final = ("camera_mount", "time_offset_s", "up_direction")
_BAG_KEYS: Final = ("depth_topic", "color_topic", "camera_info_topic", "pose_topic", "world_frame")
_SITE_KEYS: Final = ("search_bounds", "floor_levels_m", "entrance")
# The generator's keys are ignored for other kinds, so that --set can replace the building of a
# packaged scenario. The keys below are refused, since they indicate a missing or wrong `kind`.
_KEYS_BY_KIND: Final[dict[str, set[str]]] = {
    "parking": {"search_bounds"},
    "mesh": {*_FILE_KEYS, "entrance", "extra_entrances", "search_bounds"},
    "recording": {*_FILE_KEYS, *_CAMERA_KEYS, *_POSE_KEYS, *_BAG_KEYS},
    "site": {*_SITE_KEYS, "extra_entrances"},
}


def validate_scenario(scenario: Scenario) -> None:
    """Raise ScenarioError, naming the key, if the values contradict each other."""
    _validate_building(scenario.building)
    _validate_swarm(scenario.swarm)
    if scenario.swarm.is_exploring and scenario.building.kind == "recording":
        raise ScenarioError(
            'swarm.navigation = "explore" needs a building to fly in; a recording has fixed poses'
        )
    if scenario.building.kind == "site" and (scenario.faults or scenario.swarm.hotspot_drones):
        raise ScenarioError(
            'faults and swarm.hotspot_drones do not apply to building.kind = "site"'
        )
    if scenario.sensor.thermal and scenario.building.kind == "recording":
        raise ScenarioError("sensor.thermal needs a building to render; a recording has no heat")
    if scenario.sensor.dropout + scenario.sensor.outliers > 1:
        raise ScenarioError("sensor.dropout and sensor.outliers must add up to at most 1")
    for index, tablet in enumerate(scenario.tablets):
        _validate_start(f"tablets[{index}]", tablet.entrance, "start_s", tablet.start_s, scenario)
    if scenario.sorties:
        _validate_sorties(scenario)
    for index, fault in enumerate(scenario.faults):
        _validate_fault(fault, f"faults[{index}]", scenario)


def _validate_sorties(scenario: Scenario) -> None:
    swarm, launches = scenario.swarm, list_launches(scenario)
    if not swarm.is_exploring or swarm.hotspot_drones:
        raise ScenarioError('sorties need swarm.navigation = "explore", without hotspot_drones')
    for index, (previous, launch) in enumerate(pairwise(launches)):
        key, section = f"sorties[{index}]", launch.section
        _validate_start(key, section.entrance, "at_s", section.at_s, scenario)
        if section.at_s <= previous.section.at_s:
            raise ScenarioError(
                f"{key}.at_s = {section.at_s:g} must be after the launch before it, at "
                f"{previous.section.at_s:g} s"
            )
        if section.region and any(low >= high for low, high in zip(*section.region, strict=True)):
            raise ScenarioError(f"{key}.region must be the lowest corner, and then the highest")
        if section.region and launch.sortie.joined_at is not None:
            raise ScenarioError(
                f"{key}.region needs a launch after the earlier sorties have ended, at "
                f"{previous.idle_s:g} s or later"
            )
        if (section.replicas or 0) >= section.drones:
            raise ScenarioError(f"{key}.replicas leaves no scout among drones = {section.drones}")
        if 0 < (section.replicas or 0) < MIN_REPLICA_COUNT:
            raise ScenarioError(f"{key}.replicas must be 0, or at least {MIN_REPLICA_COUNT}")
        joined = (
            item
            for item in launches[: index + 2]
            if item.sortie.joined_at is not None and item.idle_s > section.at_s
        )
        if sum(item.section.drones for item in joined) > MAX_JOINED_COUNT:
            raise ScenarioError(f"{key}: at most {MAX_JOINED_COUNT} drones may join a sortie")
        if not launch.sortie.has_logs:
            continue
        replica_count, start_s = launch.swarm.requested_replica_count, launch.sortie.start_s
        if not 0 < replica_count < section.drones:
            raise ScenarioError(
                f"{key}: no earlier sortie is on at {section.at_s:g} s, so this one needs "
                f"{MIN_REPLICA_COUNT} replicas and a scout"
            )
        if launch.sortie.first_epoch + count_sortie_epochs(replica_count) > EPOCH_COUNT:
            raise ScenarioError(
                f"{key}: the versions have room for only {index + 1} sorties of this size"
            )
        for fault_index, fault in enumerate(scenario.faults):
            duration_s = 0 if fault.kind in ("destroy", "collapse") else fault.duration_s
            if fault.at_s < start_s <= fault.at_s + fault.spread_s + duration_s:
                raise ScenarioError(
                    f"faults[{fault_index}] must end before the replicas of {key} launch at "
                    f"{start_s:g} s, or begin then"
                )


def _validate_start(key: str, entrance: int, time_key: str, t: float, scenario: Scenario) -> None:
    if entrance >= (count := scenario.building.entrance_count):
        source = "entrances" if scenario.building.kind == "parking" else "extra_entrances"
        raise ScenarioError(
            f"{key}.entrance = {entrance}: the entrances are 0 to {count - 1}; "
            f"see building.{source}"
        )
    if t >= scenario.duration_s:
        raise ScenarioError(
            f"{key}.{time_key} = {t:g} must be before duration_s = {scenario.duration_s:g}"
        )


def _validate_building(building: BuildingSection) -> None:
    for key in sorted(set().union(*_KEYS_BY_KIND.values()) - _KEYS_BY_KIND[building.kind]):
        if getattr(building, key) != getattr(BuildingSection(), key):
            raise ScenarioError(
                f'building.{key} does not apply to building.kind = "{building.kind}"'
            )
    for key, bounds in (("bounds", building.bounds), ("search_bounds", building.search_bounds)):
        if bounds and any(low >= high for low, high in zip(*bounds, strict=True)):
            raise ScenarioError(f"building.{key} must be [minimum corner, maximum corner]")
    for key in "intrinsics", "color_intrinsics":
        if (intrinsics := getattr(building, key)) and intrinsics[1] == 0:
            raise ScenarioError(f"building.{key}: fy must not be 0")
    if building.up_direction and not any(building.up_direction):
        raise ScenarioError("building.up_direction must not be [0, 0, 0]")
    levels = building.floor_levels_m
    if levels and list(levels) != sorted(set(levels)):
        raise ScenarioError(f"building.floor_levels_m must be ascending, got {list(levels)}")
    if building.kind == "site":
        _validate_site(building)
    elif building.kind != "parking":
        _validate_paths(building)


def _validate_paths(building: BuildingSection) -> None:
    if not building.path:
        raise ScenarioError(f'building.path is required for building.kind = "{building.kind}"')
    if building.kind == "mesh" and not isinstance(building.path, str):
        raise ScenarioError('building.path must be one file for building.kind = "mesh", not a list')
    for path in map(Path, building.paths):
        if building.kind == "mesh" and not path.is_file():
            raise ScenarioError(f"building.path: no such file: {path}")
        if not path.exists():
            raise ScenarioError(f"building.path: no such directory or bag: {path}")
    if len(set(building.paths)) < len(building.paths):
        raise ScenarioError("building.path lists a recording twice")


def _validate_site(building: BuildingSection) -> None:
    bounds, levels_m, entrance = building.search_bounds, building.floor_levels_m, building.entrance
    if not (bounds and levels_m and entrance):
        missing = [f"building.{key}" for key in _SITE_KEYS if getattr(building, key) is None]
        raise ScenarioError(f'building.kind = "site" requires {", ".join(missing)}')
    extra_points = {f"extra_entrances[{i}]": p for i, p in enumerate(building.extra_entrances)}
    for key, point in {"entrance": entrance, **extra_points}.items():
        if not all(low <= value <= high for value, low, high in zip(point, *bounds, strict=True)):
            raise ScenarioError(f"building.{key} = {list(point)} is outside building.search_bounds")
    if not bounds[0][2] <= levels_m[0] <= levels_m[-1] < bounds[1][2]:
        raise ScenarioError(
            f"building.floor_levels_m = {list(levels_m)} must be within building.search_bounds, "
            f"from z = {bounds[0][2]:g} to below {bounds[1][2]:g}"
        )


def _validate_swarm(swarm: SwarmSection) -> None:
    scout_count = swarm.drones - swarm.requested_replica_count
    if scout_count < 1:
        raise ScenarioError(
            f"swarm.replicas = {swarm.replicas} leaves no scout among swarm.drones = {swarm.drones}"
        )
    if swarm.hotspot_drones is not None and swarm.hotspot_drones > scout_count:
        raise ScenarioError(
            f"swarm.hotspot_drones = {swarm.hotspot_drones} exceeds the {scout_count} scouts"
        )


def _validate_fault(fault: Fault, key: str, scenario: Scenario) -> None:
    if fault.kind == "loss" and fault.loss is None:
        raise ScenarioError(f'{key}.loss is required for kind = "loss"')
    if fault.kind == "partition" and fault.floors is None:
        raise ScenarioError(f'{key}.floors is required for kind = "partition"')
    for name, is_set, kind in (
        ("loss", fault.loss is not None, "loss"),
        ("backlog_bytes", fault.backlog_bytes is not None, "out_of_range"),
        ("min_base_age", fault.min_base_age is not None, "out_of_range"),
        ("min_radio_use", fault.min_radio_use is not None, "out_of_range"),
        ("one_way", fault.one_way, "partition"),
    ):
        if is_set and fault.kind != kind:
            raise ScenarioError(f'{key}.{name} applies only to kind = "{kind}"')
    if fault.tablet is not None:
        if fault.target != "tablet" or fault.count > 1 or fault.kind in ("partition", "collapse"):
            raise ScenarioError(f'{key}.tablet applies only to target = "tablet" with count = 1')
        if fault.tablet > (last := len(scenario.tablets)):
            raise ScenarioError(f"{key}.tablet = {fault.tablet}: the tablets are 0 to {last}")
    if fault.spread_s and fault.kind in ("partition", "collapse"):
        raise ScenarioError(f'{key}.spread_s does not apply to kind = "{fault.kind}"')
    building = scenario.building
    if fault.kind == "collapse" and building.kind != "parking":
        raise ScenarioError(
            f'{key}.kind = "collapse" needs a generated building (building.kind = "parking"), '
            f"not a {building.kind}"
        )
    if fault.kind == "collapse" and building.floors == 1:
        raise ScenarioError(f'{key}.kind = "collapse" needs building.floors of at least 2')
    if building.kind == "parking" and fault.floors and max(fault.floors) >= building.floors:
        raise ScenarioError(
            f"{key}.floors = {list(fault.floors)}: the floors are 0 to {building.floors - 1}"
        )
