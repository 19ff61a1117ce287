"""A scenario's sorties, the first included: when they are on, and how they are numbered."""

import math
from typing import Final, NamedTuple

from msgspec.structs import replace

from tilemesh.protocol.mission import Sortie, count_sortie_epochs
from tilemesh.scenario.schema import Scenario, SortieSection, SwarmSection

_IDLE_DELAY_S: Final = 10.0
"""The tablets run for this long after the last radio has stopped."""


class Launch(NamedTuple):
    sortie: Sortie
    section: SortieSection
    swarm: SwarmSection
    idle_s: float
    """From then on no node runs, until `next_start_s`. Each is infinite if it never comes."""
    next_start_s: float


def list_launches(scenario: Scenario) -> list[Launch]:
    first, launches, drone_offset, first_epoch = scenario.swarm, [], 0, 0
    sections = SortieSection(0, first.drones, replicas=first.replicas), *scenario.sorties
    next_starts_s = *(section.at_s for section in scenario.sorties), math.inf
    for number, (section, next_start_s) in enumerate(zip(sections, next_starts_s, strict=True)):
        swarm = replace(first, drones=section.drones, replicas=section.replicas)
        last_launch_s = section.at_s + (swarm.drones - 1) * swarm.launch_interval_s
        idle_s = last_launch_s + (swarm.radio_time_s or math.inf) + _IDLE_DELAY_S
        sortie = Sortie(number, section.at_s, drone_offset, first_epoch)
        launches.append(Launch(sortie, section, swarm, idle_s, next_start_s))
        drone_offset += swarm.drones
        first_epoch += count_sortie_epochs(swarm.requested_replica_count)
    return launches


def list_idle_periods(scenario: Scenario) -> list[tuple[float, float]]:
    """Return the intervals that `run` and `simulate` skip."""
    launches = list_launches(scenario)
    periods = ((item.idle_s, min(item.next_start_s, scenario.duration_s)) for item in launches)
    return [(start_s, end_s) for start_s, end_s in periods if start_s < end_s]
