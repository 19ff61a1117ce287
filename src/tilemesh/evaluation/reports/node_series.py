"""Condenses one node's telemetry into time series that continue across its restarts."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tilemesh.evaluation.parallel import map_in_workers
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import MissionPlan, Role
from tilemesh.runtime.records import Telemetry
from tilemesh.runtime.run_directory import RunDirectory

AIR_CLASSES: Final = (*(traffic_class.name.lower() for traffic_class in TrafficClass), "link")


_Voters = tuple[tuple[int, ...], tuple[int, ...], tuple[int, ...]]
"""The version, members and voters of a configuration."""


@dataclass(frozen=True)
class NodeSeries:
    """Every series starts with a zero row at time 0."""

    name: str
    role: Role
    final_records: tuple[Telemetry, ...]
    """The last record of each boot, in order."""
    shard_writable_s: dict[int, float]
    """Per shard, the last time at which this node led it and could commit, or it was dormant."""
    shard_voters: dict[int, dict[_Voters, float]]
    """Per shard, when this node first reported each configuration."""
    withholding_times_s: list[float]
    """The records in which a shard that it led withheld its acknowledgements."""
    times_s: NDArray[np.float64]
    corrections_m: NDArray[np.float64]
    """(time_count, 3): what the node added to its odometry's position."""
    sent_bytes: NDArray[np.float64]
    """This and the next three are cumulative, with shape (time_count, len(AIR_CLASSES))."""
    received_bytes: NDArray[np.float64]
    dequeued_counts: NDArray[np.float64]
    queue_waits_s: NDArray[np.float64]
    queued_bytes: NDArray[np.float64]
    outbox_bytes: NDArray[np.float64]
    backlog_bytes: NDArray[np.float64]
    flash_bytes: NDArray[np.float64]
    operation_counts: NDArray[np.float64]
    """Cumulative."""

    def interpolate_radio_bytes(self, times_s: ArrayLike) -> NDArray[np.float64]:
        """Return the cumulative air bytes, sent and received, at `times_s`."""
        total = (self.sent_bytes + self.received_bytes).sum(axis=1)
        return np.asarray(np.interp(np.asarray(times_s, dtype=float), self.times_s, total))


def read_node_series(directory: RunDirectory, plan: MissionPlan) -> list[NodeSeries]:
    """Return the series of all nodes, indexed by node id."""
    return list(
        map_in_workers(
            lambda node_id: _read_series(directory, plan, node_id),
            plan.node_ids,
            chunk_size=16,
        )
    )


def sum_counts(mappings: list[dict[str, Any]]) -> Counter[str]:
    total: Counter[str] = Counter()
    for mapping in mappings:
        total.update(mapping)
    return total


def _read_series(directory: RunDirectory, plan: MissionPlan, node_id: int) -> NodeSeries:
    name = plan.get_node_name(node_id)
    times_s, gauges = [0.0], [(0, 0, 0, 0, 0)]
    corrections_m = [(0, 0, 0)]
    totals = [np.zeros((4, len(AIR_CLASSES)))]
    boot_totals: dict[int, NDArray[np.float64]] = {}  # Boots overlap if a replaced host resumes.
    final_records: dict[int, Telemetry] = {}
    shard_writable_s, withholding_times_s = {}, []
    shard_voters: dict[int, dict[_Voters, float]] = {}
    for record in directory.read_telemetry(name):
        final_records[record.boot] = record
        counters, status = record.counters, record.status
        for shard, state in status.get("shards", {}).items():
            # The defaults are for the telemetry of release 0.1.0.
            version, members = state.get("configuration", [state["commit_index"]]), state["members"]
            voters = tuple(version), tuple(members), tuple(state.get("voters", members))
            shard_voters.setdefault(int(shard), {}).setdefault(voters, record.t)
            is_writable = state.get("connected", True) and not state.get("out_of_flash")
            if state.get("dormant") or (state["role"] == "leader" and is_writable):
                shard_writable_s[int(shard)] = record.t
            if state.get("withholding"):
                withholding_times_s.append(record.t)
        queues = status.get("mesh", {}).get("queues", {})
        columns = (
            counters.sent_bytes,
            counters.received_bytes,
            {key: queue["sent_count"] for key, queue in queues.items()},
            {key: queue["total_wait_s"] for key, queue in queues.items()},
        )
        times_s.append(record.t)
        corrections_m.append(status.get("pose", {}).get("correction_m", (0, 0, 0)))
        boot_totals[record.boot] = np.array(
            [[c.get(key, 0) for key in AIR_CLASSES] for c in columns]
        )
        totals.append(sum(boot_totals.values(), totals[0]))
        queued_bytes = sum(q["local_bytes"] + q["relayed_bytes"] for q in queues.values())
        buffer_bytes = queued_bytes, status.get("outbox_bytes", 0), status.get("backlog_bytes", 0)
        operation_count = sum(item.counters.operations for item in final_records.values())
        gauges.append((*buffer_bytes, counters.flash_bytes, operation_count))
    return NodeSeries(
        name,
        plan.get_role(node_id),
        tuple(final_records.values()),
        shard_writable_s,
        shard_voters,
        withholding_times_s,
        np.array(times_s),
        np.array(corrections_m, dtype=float),
        *np.moveaxis(np.array(totals), 1, 0),
        *np.array(gauges, dtype=float).T,
    )


def find_shard_voters(
    nodes: Sequence[NodeSeries], shard: int, until_s: float = np.inf
) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the members and the voters of the newest configuration reported by `until_s`."""
    reports = (item for node in nodes for item in node.shard_voters.get(shard, {}).items())
    _, members, voters = max((v for v, t in reports if t <= until_s), default=((), (), ()))
    return members, voters
