"""One mission across several hosts: planning it, and running one host's share.

Hosts share nothing but the air. Each one keeps the mission time (see `shared_clock`) and draws the
faults from the seed, so any of them can start or restart at any time.
"""

import secrets
import time
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path
from typing import Final

import msgspec

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.mission import PLANNED_LAUNCH_ID, MissionPlan
from tilemesh.replication.sharding.placement import plan_shards
from tilemesh.runtime.deployment.address_book import AddressBook
from tilemesh.runtime.deployment.host_assignment import assign_hosts
from tilemesh.runtime.deployment.host_time import read_host_record, read_host_time
from tilemesh.runtime.deployment.hosts_file import Host
from tilemesh.runtime.deployment.node_config import NodeConfig, list_addresses, load_config
from tilemesh.runtime.deployment.shared_air import bind_listener, derive_air_key
from tilemesh.runtime.deployment.time_query import query_mission_time
from tilemesh.runtime.disk import sync_path
from tilemesh.runtime.faults.targets import LeaderLoads
from tilemesh.runtime.flight_log import restore_position
from tilemesh.runtime.json_files import write_private_json
from tilemesh.runtime.mission import Mission
from tilemesh.runtime.node_files import claim_node_files, lock_node_files
from tilemesh.runtime.options import DEFAULT_OPTIONS, RunOptions
from tilemesh.runtime.processes.launcher import bind_socket, run_nodes
from tilemesh.runtime.processes.process_tools import raise_open_file_limit
from tilemesh.runtime.processes.supervisor import Peers
from tilemesh.runtime.records import RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World

_FLIGHT_TOLERANCE_M: Final = 0.01


def plan_deployment(
    world: World,
    hosts: list[Host],
    output_directory: str | Path,
    start_in_s: float,
    options: RunOptions = DEFAULT_OPTIONS,
) -> NodeConfig:
    """Write a run directory with initialized disks and configs; return host 0's config."""
    if world.scenario.sorties:
        raise ScenarioError(
            "a plan has only the first launch; remove `sorties`, and prepare each later one with "
            "`tilemesh sortie` when it is due"
        )
    plan = world.create_mission_plan(secrets.token_bytes(32))
    plan = msgspec.structs.replace(plan, model_hash=SceneModel(plan.merge_rule).model_hash)
    node_hosts = tuple(assign_hosts(plan, len(hosts)))
    if world.scenario.building.kind != "site":  # There, each node runs on its own drone.
        plan = msgspec.structs.replace(plan, node_hosts=node_hosts)
    mission = Mission(world, plan, output_directory, options)
    for index, fault in enumerate(world.scenario.faults):
        is_drawn_by_floor = fault.floors and fault.kind not in ("partition", "collapse")
        if is_drawn_by_floor and world.scenario.swarm.is_exploring:
            raise ScenarioError(
                f'with swarm.navigation = "explore", faults[{index}].floors works only with `run` '
                "and `simulate`, since no host knows the positions of the other hosts' drones"
            )
    mission.create_directory()
    mission.directory.stamp_plan(plan)
    config = NodeConfig(
        node_ids=tuple(n for n in mission.node_ids if node_hosts[n] == 0),
        key=plan.key,
        start_unix_s=time.time() + start_in_s,
        speed=options.speed or 1.0,
        flight_checksum_m=compute_flight_checksum(world),
        building_digest=world.building.compute_digest(),
        hosts=tuple(hosts),
        node_hosts=node_hosts,
    )
    write_configs(mission.directory, plan, config)
    return config


def write_configs(directory: RunDirectory, plan: MissionPlan, config: NodeConfig) -> None:
    """Write `config` for each host and each node of `plan`. Delete all other configs."""
    groups = {
        f"host-{index}": tuple(n for n in plan.node_ids if config.node_hosts[n] == index)
        for index in set(config.node_hosts)
    }
    groups |= {plan.get_node_name(node_id): (node_id,) for node_id in plan.node_ids}
    config_directory = directory.path / "configs"
    config_directory.mkdir(mode=0o700, exist_ok=True)  # Configs hold the mission key.
    for name, node_ids in groups.items():
        write_private_json(
            config_directory / f"{name}.json", msgspec.structs.replace(config, node_ids=node_ids)
        )
    for path in config_directory.glob("*.json"):
        if path.stem not in groups:
            path.unlink()


def read_config(path: Path) -> tuple[NodeConfig, RunDirectory]:
    """As `load_config`, for the planned launch: refuse one that has ended."""
    config, directory = load_config(path)
    if (host_s := read_host_time(directory, config.speed)) is not None:
        config = msgspec.structs.replace(config, start_unix_s=time.time() - host_s / config.speed)
    scenario = directory.read_scenario()
    end_s = scenario.duration_s + scenario.drain_s
    if (late_s := time.time() - config.start_unix_s - end_s / config.speed) > 0:
        key = derive_air_key(directory.read_current_plan())
        mission_s = query_mission_time(list_addresses(config), key)
        if mission_s is None or mission_s >= end_s:
            raise ScenarioError(
                f"{path}: the mission ended {late_s:.0f} s ago by this host's clock, and no other "
                "host is flying it; correct the clock, or plan a new one"
            )
        start_unix_s = time.time() - mission_s / config.speed
        config = msgspec.structs.replace(config, start_unix_s=start_unix_s)
    return config, directory


def run_config(path: Path, world: World, options: RunOptions = DEFAULT_OPTIONS) -> RunRecord:
    """Run the nodes of the config at `path` until the mission ends, from their present disks."""
    config, directory = read_config(path)
    plan = directory.read_current_plan()
    plan = msgspec.structs.replace(plan, duration_s=world.scenario.duration_s)
    world = world.select_sortie(number := plan.sortie.number)
    if directory.read_plan_version() == 1:
        raise ScenarioError(f"{directory.path} was planned by the first release; plan it again")
    if plan.launch_id != PLANNED_LAUNCH_ID:
        raise ScenarioError(f"{directory.path} was launched on the hardware API; plan it again")
    if config.building_digest not in (None, world.building.compute_digest()):
        raise ScenarioError(
            f"{world.scenario.building.path} differs from the file that {directory.path} was "
            "planned with"
        )
    flight_error_m = abs(compute_flight_checksum(world) - config.flight_checksum_m)
    rebuilt = msgspec.structs.replace(
        world.create_mission_plan(plan.key),
        node_hosts=plan.node_hosts,
        model_hash=plan.model_hash,
        has_floor_shards=plan.has_floor_shards,
        search_maximum=plan.search_maximum,
        sortie=plan.sortie,
        earlier_plans=plan.earlier_plans,
    )
    if rebuilt != plan or flight_error_m > _FLIGHT_TOLERANCE_M:
        raise ScenarioError(
            f"this host derives other flights from {directory.path}/scenario.json; all hosts "
            "need the same release of Tilemesh, building file and processor family"
        )
    mission = Mission(world, plan, directory.path, replace(options, speed=config.speed))
    addresses = list_addresses(config)
    raise_open_file_limit()
    host_record = read_host_record(directory)
    uses_system_clock = (
        not host_record or host_record.measure_age() is None or host_record.is_estimated
    )
    claim_node_files(directory, plan, config.node_ids)
    # Binding comes first: it fails if these nodes are already running.
    sockets = {
        n: bind_socket((config.hosts[config.node_hosts[n]].bind_address, addresses[n][1]))
        for n in config.node_ids
    }
    _sync_files(mission, config)
    for node_id in config.node_ids:
        restore_position(mission, node_id, mission.positions.set_leg)
    lowest_id = min(config.node_ids)
    listener = bind_listener(sockets[lowest_id].getsockname())
    leader_loads = _estimate_leader_loads(world, plan)
    with (
        lock_node_files(directory, plan, config.node_ids),
        closing(AddressBook(addresses[:lowest_id])) as lower_addresses,
    ):
        peers = Peers(
            config.start_unix_s, listener, lower_addresses, leader_loads, uses_system_clock
        )
        name = f"{path.stem}-sortie-{number}" if number else path.stem
        return run_nodes(mission, sockets, peers, directory.path / "results" / f"{name}.json")


def compute_flight_checksum(world: World) -> float:
    """Return the sum of all nodes' coordinates at every tenth second."""
    times = range(0, int(world.scenario.duration_s) + 1, 10)
    return float(sum(world.flight_plan.get_positions(t).sum() for t in times))


def _sync_files(mission: Mission, config: NodeConfig) -> None:
    """Make the freshly copied files durable, so that this host can restart after a power cut."""
    root = mission.directory.path
    paths = [root.parent, root, *root.iterdir(), *(root / "configs").iterdir()]
    for node_id in config.node_ids:
        node_directory = mission.directory.get_node_directory(mission.names[node_id])
        paths += [node_directory, *node_directory.iterdir()]
    for path in paths:
        with suppress(FileNotFoundError):  # A temporary file of another config's command.
            sync_path(path)


def _estimate_leader_loads(world: World, plan: MissionPlan) -> LeaderLoads:
    """Rank the preferred leaders by their nearest tile's distance from the busiest hotspot.

    No host sees the other hosts' telemetry, and all of them must draw the same fault targets.
    """
    hotspot = (*world.flight_plan.hotspots, plan.entrance)[0]
    placement, site = plan_shards(plan), RadioSite(world)
    tiles = sorted(
        range(plan.grid.tile_count),
        key=lambda tile: -site.compute_nominal_distance(plan.grid.get_tile_center(tile), hotspot),
    )
    return {placement.members[placement.tile_shards[t]][0]: rank for rank, t in enumerate(tiles)}
