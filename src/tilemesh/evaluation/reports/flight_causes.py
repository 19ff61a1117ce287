"""Finds why the scouts saw too little: batteries, stopped scouts, or the end of the sensors."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Final

from tilemesh.evaluation.reports.diagnosis import list_down_nodes
from tilemesh.evaluation.reports.node_series import NodeSeries
from tilemesh.protocol.hardware import FlightPhase
from tilemesh.runtime.flight_log import read_legs
from tilemesh.runtime.records import SHUTDOWN_TARGET, RunRecord
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.world import World

_RESERVE_SHARE: Final = 0.2
_MIN_RESERVE_S: Final = 10.0
"""A scout returns to the mesh and lands before its battery is empty."""
_LANDING_MARGIN_S: Final = 30.0
"""Scouts land within this time before `duration_s`, since they cannot fly without frames."""


def list_flight_causes(
    world: World,
    directory: RunDirectory,
    run: RunRecord,
    nodes: Sequence[NodeSeries],
    explored_s: float | None,
) -> Iterator[str]:
    """Yield a sentence for each reason why the scouts did not see the whole building."""
    if not world.scenario.swarm.is_exploring:
        yield from _list_sweep_causes(world, run, nodes)
        return
    plan, down_nodes = directory.read_plan(), list_down_nodes(run, nodes)
    scouts = {node_id: node.name for node_id, node in enumerate(nodes) if node.role == "scout"}
    sensor_end_s = min(run.end_s, world.scenario.duration_s)
    limit_s = world.scenario.swarm.flight_time_s
    reserve_s = max(_RESERVE_SHARE * (limit_s or 0), _MIN_RESERVE_S)
    spent_count, flying_count, idle_count, down_floors = 0, 0, 0, {}
    for node_id, name in scouts.items():
        end_s = min(run.get_end_time(name), sensor_end_s)
        legs = [leg for leg in read_legs(world, directory, node_id, name) if leg.start_s <= end_s]
        *_, motion = world.flight_plan.flights[node_id], *legs
        if name in down_nodes:
            down_floors[name] = plan.get_floor(motion.get_position(end_s)[2])
        elif motion.get_phase(end_s) <= FlightPhase.FLYING:
            flying_count += 1
        elif limit_s and limit_s - motion.get_flown_time(end_s) <= reserve_s:
            spent_count += 1
        elif legs and legs[-1].start_s > world.scenario.duration_s - _LANDING_MARGIN_S:
            flying_count += 1
        else:
            idle_count += 1
    remedy = " Raise duration_s." * (sensor_end_s == world.scenario.duration_s)
    if explored_s is not None and flying_count and remedy:
        yield f"duration_s stopped {flying_count} of {len(scouts)} scouts at work.{remedy}"
    if explored_s is None:
        causes = [
            (
                spent_count,
                f"The batteries of {spent_count} of {len(scouts)} scouts ran out before the swarm "
                f"had seen enough: swarm.flight_time_s is {limit_s or 0:g}.",
            ),
            (
                flying_count,
                f"{flying_count} of {len(scouts)} scouts were still at work when the sensors "
                f"stopped at {sensor_end_s:.0f} s, before the swarm had seen enough.{remedy}",
            ),
            (
                idle_count,
                f"{idle_count} of {len(scouts)} scouts landed with flight time left, although the "
                "swarm had not seen enough.",
            ),
        ]
        yield from (sentence for count, sentence in sorted(causes, reverse=True) if count)
    yield from _describe_down_scouts(run, down_floors, len(scouts))


def _describe_down_scouts(
    run: RunRecord, floors: Mapping[str, int], scout_count: int
) -> Iterator[str]:
    """`floors` is by name. A *lost* scout is one without a pose, and is not counted here."""
    events = dict.fromkeys(floors, "had stopped running")
    for fault in sorted(run.list_faults_and_collisions(), key=lambda fault: -fault.at_s):
        if fault.target == SHUTDOWN_TARGET:
            events |= dict.fromkeys(fault.nodes, "had reached the end of swarm.radio_time_s")
        elif fault.kind == "destroy":
            events |= dict.fromkeys(fault.nodes, "were destroyed")
    for event in sorted({events[name] for name in floors}):
        indices = [floor for name, floor in floors.items() if events[name] == event]
        yield f"{len(indices)} of {scout_count} scouts {event}, on floors {sorted(set(indices))}."


def _list_sweep_causes(world: World, run: RunRecord, nodes: Sequence[NodeSeries]) -> Iterator[str]:
    scouts = {
        nodes[node_id].name: flight
        for node_id, flight in world.flight_plan.flights.items()
        if flight.role == "scout"
    }
    sweeps_s = [flight.sweep_end_s - flight.launch_s for flight in scouts.values()]
    if (limit_s := world.scenario.swarm.flight_time_s) and max(sweeps_s) > limit_s:
        yield (
            f"The batteries of {sum(sweep_s > limit_s for sweep_s in sweeps_s)} of {len(scouts)} "
            f"scouts ran out before they had swept their areas: swarm.flight_time_s is "
            f"{limit_s:g}, and the longest sweep takes {max(sweeps_s):.0f} s."
        )
    floors = {name: scouts[name].floor for name in list_down_nodes(run, nodes) & scouts.keys()}
    yield from _describe_down_scouts(run, floors, len(scouts))
    sensor_end_s = min(run.end_s, world.scenario.duration_s)
    stops_s = (min(f.sweep_end_s, f.stop_s) for f in scouts.values())
    if sensor_end_s < max(stops_s):
        yield (
            f"The sensors stopped at {sensor_end_s:.0f} s, and the first sweep ends at "
            f"{world.flight_plan.sweep_end_s:.0f} s. Raise duration_s or swarm.drones."
        )
