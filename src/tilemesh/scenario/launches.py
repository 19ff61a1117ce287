"""A scenario's sorties, the first included: when they are on, and how they are numbered.

Only one sortie's logs are open at a time. A sortie that launches meanwhile joins it: its scouts
write to those logs. Its own replicas start once all earlier radios have stopped, unless too little
of its flight is left by then. In that case, all its drones are scouts.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import Sortie, compute_closing_margin, count_sortie_epochs
from tilemesh.scenario.schema import Scenario, SortieSection, SwarmSection

_IDLE_DELAY_S: Final = 10.0
"""The tablets run for this long after the last radio has stopped."""
_LOAD_S_PER_REPLICA: Final = 2.0
"""Replicas that have waited for the earlier radios get this long to load their checkpoint."""
_MIN_OWN_LOGS_S: Final = 30.0
"""Of flight before the closing time, in which restarted scouts find their poses and write."""


class Launch(NamedTuple):
    sortie: Sortie
    section: SortieSection
    swarm: SwarmSection
    idle_s: float
    """Its radios have stopped, and so have those of the sorties that only join it."""
    next_start_s: float
    """Of the next logs. No node runs from `idle_s` until then. Each may be infinite."""


def list_launches(scenario: Scenario, site_offset: Vector = (0, 0, 0)) -> list[Launch]:
    """Regions are converted to the map's coordinates, whose origin is at `site_offset`."""
    first, launches, drone_offset, first_epoch = scenario.swarm, list[Launch](), 0, 0
    radio_time_s, host_number, busy_until_s = first.radio_time_s or math.inf, 0, 0.0
    writing_s = min(
        radio_time_s - compute_closing_margin(radio_time_s), first.flight_time_s or math.inf
    )
    sections = SortieSection(0, first.drones, replicas=first.replicas), *scenario.sorties
    for number, section in enumerate(sections):
        at_s, swarm = section.at_s, replace(first, drones=section.drones, replicas=section.replicas)
        region = None
        if section.region:
            low, high = np.subtract(section.region, site_offset).tolist()
            region = tuple(low), tuple(high)
        sortie = Sortie(number, at_s, drone_offset, first_epoch, region=region)
        earlier_numbers = (item.sortie.number for item in launches if item.sortie.has_logs)
        sortie = replace(sortie, earlier_numbers=tuple(earlier_numbers))
        if at_s < busy_until_s:
            start_s = math.ceil(busy_until_s) if busy_until_s < math.inf else math.inf
            start_s += _LOAD_S_PER_REPLICA * swarm.requested_replica_count
            is_useful = start_s + _MIN_OWN_LOGS_S <= min(at_s + writing_s, scenario.duration_s)
            if is_useful and 0 < swarm.requested_replica_count < swarm.drones:
                sortie = replace(sortie, start_s=start_s, joined_at=at_s)
            else:
                sortie = replace(sortie, joined_at=at_s, has_logs=False)
                swarm = replace(swarm, replicas=0)
        idle_s = at_s + (swarm.drones - 1) * swarm.launch_interval_s + radio_time_s + _IDLE_DELAY_S
        busy_until_s = max(busy_until_s, idle_s)
        launches.append(Launch(sortie, section, swarm, idle_s, math.inf))
        if sortie.has_logs:
            if number:
                launches[host_number] = launches[host_number]._replace(next_start_s=sortie.start_s)
            host_number = number
            first_epoch += count_sortie_epochs(swarm.requested_replica_count)
        launches[host_number] = launches[host_number]._replace(idle_s=busy_until_s)
        drone_offset += swarm.drones
    return launches


def list_idle_periods(scenario: Scenario) -> list[tuple[float, float]]:
    """Return the intervals that `run` and `simulate` skip."""
    launches = (item for item in list_launches(scenario) if item.sortie.has_logs)
    periods = ((item.idle_s, min(item.next_start_s, scenario.duration_s)) for item in launches)
    return [(start_s, end_s) for start_s, end_s in periods if start_s < end_s]
