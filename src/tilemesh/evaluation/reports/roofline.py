"""How much of each resource a run used until its map was usable, or until it ended."""

from collections.abc import Mapping, Sequence
from typing import Final, Literal

import msgspec
import numpy as np

from tilemesh.evaluation.reports.node_series import NodeSeries
from tilemesh.evaluation.scoring.scores import FinalScores
from tilemesh.evaluation.trajectories import read_positions
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.world.radio.site import RadioSite
from tilemesh.world.world import World

Resource = Literal["flight", "channel", "tablet_radio", "drone_radio", "chip", "flash"]
Binding = Literal[Resource, "mesh", "outage", "replicas", "range", "collapse", "unknown"]

RESOURCE_LABELS: Final = {
    "flight": "the flight, until the drones had seen enough",
    "channel": "the air time of all channels around one relay",
    "tablet_radio": "the tablet's radio",
    "drone_radio": "the busiest drone's radio",
    "chip": "the busiest drone's chip",
    "flash": "the fullest replica's flash",
}
_CHANNEL_INTERVAL_COUNT: Final = 30


class ResourceUse(msgspec.Struct, frozen=True):
    utilization: float
    """The share of the time for which the resource was busy; for flash, of its capacity."""
    node: str | None = None
    """Where the utilization was highest."""


class Roofline(msgspec.Struct, frozen=True):
    until_s: float
    resources: dict[Resource, ResourceUse]
    binding: Binding | None = None
    """What kept the map from being usable sooner; None if it was inaccurate, and not late."""
    explanation: str = ""


def compute_roofline(
    world: World,
    directory: RunDirectory,
    plan: MissionPlan,
    nodes: Sequence[NodeSeries],
    scores: FinalScores,
    end_s: float,
) -> Roofline | None:
    """Return None if the run ended at time 0."""
    until_s = scores.time_to_usable_s or end_s
    if until_s <= 0:
        return None
    tablet, drones = nodes[TABLET_ID], [nodes[node_id] for node_id in plan.drone_ids]
    air_bytes = plan.radio.bytes_per_s * until_s
    flight_s = until_s if scores.explored_s is None else min(scores.explored_s, until_s)
    resources: dict[Resource, ResourceUse] = {
        "flight": ResourceUse(round(flight_s / until_s, 4)),
        "tablet_radio": _find_busiest_node(
            {tablet.name: float(tablet.interpolate_radio_bytes(until_s))}, air_bytes
        ),
        "drone_radio": _find_busiest_node(
            {node.name: float(node.interpolate_radio_bytes(until_s)) for node in drones}, air_bytes
        ),
        "chip": _find_busiest_node(
            {node.name: np.interp(until_s, node.times_s, node.operation_counts) for node in drones},
            plan.compute_mflop_s * 1e6 * until_s,
        ),
        "flash": _find_busiest_node(
            {node.name: node.flash_bytes[node.times_s <= until_s].max() for node in drones},
            plan.flash_bytes,
        ),
    }
    if plan.radio.shared_channel:
        loads = _measure_channel_loads(world, directory, plan, nodes, until_s)
        resources["channel"] = _find_busiest_node(loads, capacity=1)
    return Roofline(until_s, resources)


def _find_busiest_node(amounts: Mapping[str, float], capacity: float) -> ResourceUse:
    name = max(amounts, key=amounts.__getitem__)
    return ResourceUse(round(float(amounts[name] / capacity), 4), name)


def _measure_channel_loads(
    world: World,
    directory: RunDirectory,
    plan: MissionPlan,
    nodes: Sequence[NodeSeries],
    until_s: float,
) -> dict[str, float]:
    """Return the share of all channels' air time that was sent in range of each relay."""
    edges_s, interval_s = np.linspace(0, until_s, _CHANNEL_INTERVAL_COUNT + 1, retstep=True)
    sent_bytes = np.diff([np.interp(edges_s, n.times_s, n.sent_bytes.sum(axis=1)) for n in nodes])
    shares = sent_bytes / (plan.radio.bytes_per_s * interval_s * plan.radio.channels)
    site, loads = RadioSite(world), np.zeros((plan.replica_count + 1, _CHANNEL_INTERVAL_COUNT))
    positions = read_positions(world, plan, directory, (edges_s[1:] - interval_s / 2).tolist())
    for node_id, index in np.ndindex(loads.shape):
        is_in_range = site.compute_radio_distances(positions[index], node_id) <= plan.radio.range_m
        loads[node_id, index] = min(1, shares[is_in_range, index].sum())
    return {node.name: load for node, load in zip(nodes, loads.mean(axis=1), strict=False)}
