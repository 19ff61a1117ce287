"""Which nodes a fault hits."""

import random
from collections.abc import Collection, Mapping

import numpy as np

from tilemesh.runtime.faults.events import FaultEvent
from tilemesh.runtime.mission import Mission
from tilemesh.scenario.schema import Fault, FaultTarget

LeaderLoads = Mapping[int, int]
"""By leader's node id, the deltas that its busiest shard applied recently."""


def select_targets(
    mission: Mission, event: FaultEvent, candidates: Collection[int], leader_loads: LeaderLoads
) -> list[int]:
    """Return the nodes among `candidates` that the fault hits. Draws depend on the seed only."""
    fault_index, fault = event
    if fault.kind == "partition":
        return _find_nodes_on_floors(mission, fault, candidates)
    seed = f"{mission.scenario.seed}/fault/{fault_index}"
    generator = random.Random(f"{seed}/{fault.at_s}" if fault.spread_s else seed)

    def rank_matches(target: FaultTarget) -> list[int]:
        nodes = [n for n in sorted(candidates) if _is_match(mission, target, n, leader_loads)]
        if target == "hottest_leader":
            return sorted(nodes, key=leader_loads.__getitem__, reverse=True)
        generator.shuffle(nodes)
        return nodes

    nodes = rank_matches(fault.target)
    if fault.tablet is not None:
        nodes = [n for n in nodes if n == mission.plan.tablet_ids[fault.tablet]]
    if fault.floors is not None:
        nodes = [n for n in nodes if _get_floor(mission, n, fault.at_s) in fault.floors]
    if fault.fill_target is not None:
        fillers = rank_matches(fault.fill_target)
        nodes = [n for n in nodes if n not in fillers] + fillers
    return sorted(nodes[: fault.count] if is_counted(fault) or fault.spread_s else nodes)


def is_counted(fault: Fault) -> bool:
    """Return whether `fault.count` applies."""
    return fault.target != "all" and fault.kind != "partition"


def _is_match(
    mission: Mission, target: FaultTarget, node_id: int, leader_loads: LeaderLoads
) -> bool:
    role = mission.plan.get_role(node_id)
    match target:
        case "all":
            return True
        case "leaders" | "hottest_leader":
            return node_id in leader_loads
        case "hotspot_scouts":
            flight = mission.world.flight_plan.flights.get(node_id)
            return flight is not None and flight.is_hotspot
        case "scouts":
            return role == "scout"
        case "replicas":
            return role == "replica"
        case "drones":
            return role != "tablet"
        case "tablet":
            return role == "tablet"


def _get_floor(mission: Mission, node_id: int, t: float) -> int:
    """Return the assigned floor, or the current one of a node that has none."""
    if node_id in mission.plan.tablet_ids or mission.scenario.swarm.is_exploring:
        return mission.plan.get_floor(mission.positions.get_position(node_id, t)[2])
    return mission.world.flight_plan.flights[node_id].floor


def _find_nodes_on_floors(mission: Mission, fault: Fault, candidates: Collection[int]) -> list[int]:
    """Return the nodes that are on `fault.floors` at some second of the fault."""
    scenario, get_floor = mission.scenario, mission.plan.get_floor
    end_s = min(fault.at_s + fault.duration_s, scenario.duration_s + scenario.drain_s)
    times = np.arange(fault.at_s, end_s).tolist()
    floors = set(fault.floors or ())
    return [
        node_id
        for node_id in sorted(candidates)
        if any(get_floor(mission.positions.get_position(node_id, t)[2]) in floors for t in times)
    ]
