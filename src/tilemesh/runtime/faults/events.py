"""The times at which a scenario's faults begin. They depend on the seed only."""

import random
from typing import NamedTuple

from msgspec.structs import replace

from tilemesh.scenario.schema import Fault, Scenario


class FaultEvent(NamedTuple):
    """A whole fault, or the part of one with `spread_s` that hits one node."""

    fault_index: int
    fault: Fault


def list_fault_events(scenario: Scenario) -> list[FaultEvent]:
    events = []
    for index, fault in enumerate(scenario.faults):
        if not fault.spread_s:
            events.append(FaultEvent(index, fault))
            continue
        generator = random.Random(f"{scenario.seed}/spread/{index}")
        node_count = scenario.swarm.drones + len(scenario.all_tablets)
        for _ in range(node_count if fault.target == "all" else fault.count):
            at_s = round(fault.at_s + generator.uniform(0, fault.spread_s), 3)
            events.append(FaultEvent(index, replace(fault, at_s=at_s, count=1)))
    return events
