"""A real building of which only a box, the floor levels and the entrance are known.

It has no surface to render and no flight to plan. A drone that is not on the hardware API
therefore stays at the entrance, and gets no frame.
"""

import numpy as np

from tilemesh.scenario.errors import ScenarioError
from tilemesh.scenario.schema import Scenario
from tilemesh.world.building import Building
from tilemesh.world.coordinates import find_site_offset
from tilemesh.world.motion.flight import Flight, FlightPlan, Station


def check_has_model(scenario: Scenario, action: str) -> None:
    if scenario.building.kind == "site":
        raise ScenarioError(
            f'building.kind = "site" has no model to {action}. Fly it with `tilemesh plan` and the '
            "hardware API, and then use `view`, `export` and `audit`"
        )


def create_site(scenario: Scenario) -> tuple[Building, FlightPlan]:
    section, swarm = scenario.building, scenario.swarm
    bounds, levels_m, entrance = section.search_bounds, section.floor_levels_m, section.entrance
    assert bounds and levels_m and entrance  # noqa: PT018
    if find_site_offset(np.array(bounds)).any():
        raise ScenarioError(
            "building.search_bounds is too far from the origin for single precision; give it, and "
            "the drones' positions, relative to a point on the site, and give that point's "
            "latitude, longitude and height as site.origin"
        )
    building = Building(
        vertices=np.empty((0, 3), np.float32),
        faces=np.empty((0, 3), np.int32),
        face_colors=np.empty((0, 3), np.uint8),
        bounds=bounds,
        floor_levels_m=levels_m,
        entrance=entrance,
        extra_entrances=section.extra_entrances,
    )
    flights = {
        node_id: Flight(
            np.array([[0.0, *entrance]]),
            role="replica" if node_id <= swarm.requested_replica_count else "scout",
            floor=0,
            arrival_s=0.0,
            sweep_end_s=0.0,
        )
        for node_id in range(1, swarm.drones + 1)
    }
    stations = [Station(entrance, 0.0)] * (swarm.requested_replica_count + 1)
    return building, FlightPlan(stations, flights, np.array([entrance]))
