"""Decides what kept a map from being usable sooner.

A high utilization alone proves nothing: a resource binds only if it was saturated while the
tablet's map was behind what the scouts had seen.
"""

import math
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from tilemesh.evaluation.reports.diagnosis import is_pose_error_large
from tilemesh.evaluation.reports.report import Report
from tilemesh.evaluation.reports.roofline import RESOURCE_LABELS, Binding, Resource, Roofline
from tilemesh.evaluation.scoring.scores import ScoreSample
from tilemesh.evaluation.scoring.thresholds import SAMPLE_INTERVAL_S
from tilemesh.protocol.mission import MissionPlan
from tilemesh.runtime.records import CRASH_KINDS, FaultRecord, OutageRecord, describe_outages
from tilemesh.runtime.tablet_views import TABLET_NAME

_MAX_LAG_S: Final = 20.0
"""A map that follows the scouts within this time waits only for their flight."""
_SATURATION: Final[dict[Resource, float]] = {
    "chip": 0.9,
    "tablet_radio": 0.6,
    "drone_radio": 0.6,
    "channel": 0.6,
}
"""Backoff and turnaround keep a saturated radio idle for part of the time."""
_NEAR_SATURATION_SHARE: Final = 2 / 3
"""A utilization is a mean since the launch, so from this share of its threshold on, the resource
may have been saturated for most of the time."""
_NO_LIMIT: Final = "Of the hardware limits, none was reached."


class Bottleneck(NamedTuple):
    binding: Binding | None
    explanation: str


def find_bottleneck(
    report: Report,
    roofline: Roofline,
    plan: MissionPlan,
    samples: Sequence[ScoreSample],
    outages: Sequence[OutageRecord] = (),
    withholding_times_s: Sequence[float] = (),
) -> Bottleneck:
    """Return the first cause that has direct evidence, from the most specific to the least.

    At `withholding_times_s`, a shard withheld its acknowledgements.
    """
    uses = roofline.resources
    saturated = [
        r for r, limit in _SATURATION.items() if r in uses and uses[r].utilization >= limit
    ]
    busy_resources = [
        f"{RESOURCE_LABELS[r]} ({uses[r].utilization:.0%} used on {uses[r].node})"
        for r, limit in _SATURATION.items()
        if r in uses and uses[r].utilization >= _NEAR_SATURATION_SHARE * limit
    ]
    is_late = _is_map_late(report, roofline.until_s)
    if is_late and report.full_disks:
        return _describe_resource("flash", roofline)
    is_blocked = report.stalled_shards or report.cut_off_nodes
    setback = _find_setback(report, samples)
    if setback and not (is_blocked and report.time_to_usable_s is None):
        return setback
    if "chip" in saturated and (is_late or report.explored_s != report.flight_bound_s):
        return _describe_resource("chip", roofline)  # It also slows a drone that steers itself.
    if not is_late:
        seen = "had not" if report.explored_s is None else "had"
        return Bottleneck(
            "flight",
            f"The binding limit was the flight: the scouts {seen} seen enough at "
            f"{report.explored_s or roofline.until_s:.0f} s."
            + ("" if busy_resources else f" {_NO_LIMIT}"),
        )
    if fault := next(_list_fault_causes(report, roofline.until_s, plan), None):
        return fault
    waits_s = [t for t in withholding_times_s if t <= roofline.until_s]
    start_s, wait = report.explored_s or 0.0, _describe_withholding(waits_s)
    if wait and 2 * max(waits_s) >= start_s + roofline.until_s:
        return Bottleneck("replicas", f"The binding limit was the replicas: {wait[0]}.")
    if saturated:
        return _describe_resource(max(saturated, key=lambda r: uses[r].utilization), roofline)
    if not _is_surface_missing(samples) or _is_surface_misplaced(report, samples):
        prefix = "" if busy_resources else f"{_NO_LIMIT} "
        return Bottleneck(None, f"{prefix}The map was inaccurate, not late.")
    if candidates := [
        *busy_resources,
        *wait,
        *_list_possible_faults(report, roofline.until_s, plan),
        *describe_outages(outage for outage in outages if outage.at_s < roofline.until_s),
    ]:
        return Bottleneck(
            "unknown",
            f"The binding limit is unknown: {_describe_delays(report)}. "
            f"Possible causes: {'; '.join(candidates)}; the mesh.",
        )
    return Bottleneck(
        "mesh", f"The binding limit was the mesh: {_describe_delays(report)}. {_NO_LIMIT}"
    )


def find_degrading_fault(report: Report, last_usable_s: float) -> FaultRecord | None:
    """Return the collapse, or the loss of the tablet's disk, that ended a usable interval."""
    for fault in report.faults:
        is_map_lost = TABLET_NAME in fault.nodes and fault.kind in CRASH_KINDS - {"crash"}
        is_timely = last_usable_s <= fault.at_s < last_usable_s + 2 * SAMPLE_INTERVAL_S
        if is_timely and (is_map_lost or fault.kind == "collapse"):
            return fault
    return None


def describe_degrading_fault(fault: FaultRecord) -> str:
    subject = "the collapse" if fault.kind == "collapse" else f"a {fault.kind} fault of the tablet"
    return f"{subject} at {fault.at_s:.0f} s"


def _find_setback(report: Report, samples: Sequence[ScoreSample]) -> Bottleneck | None:
    """Return the fault that undid a usable map, or the collapse that the map did not show yet."""
    ends_s = [end for start, end in report.usable_intervals_s if start != report.time_to_usable_s]
    fault = find_degrading_fault(report, ends_s[-1]) if ends_s else None
    is_outdated = not (_is_surface_missing(samples) or is_pose_error_large(report.pose_error_m))
    if fault is None and is_outdated:
        until_s = math.inf if report.time_to_usable_s is None else report.time_to_usable_s
        collapses = (f for f in reversed(report.faults) if f.kind == "collapse")
        fault = next((f for f in collapses if f.at_s < min(until_s, report.end_s)), None)
    if fault is None:
        return None
    outcome = "the map was not usable from then to the end"
    if report.time_to_usable_s is not None:
        outcome = f"the map was usable {report.time_to_usable_s - fault.at_s:.0f} s later"
    return Bottleneck(
        "collapse" if fault.kind == "collapse" else "outage",
        f"The binding limit was {describe_degrading_fault(fault)}: {outcome}.",
    )


def _describe_withholding(times_s: Sequence[float]) -> list[str]:
    """A wait below the scores' resolution delays no usable map."""
    if not times_s or max(times_s) - min(times_s) < SAMPLE_INTERVAL_S:
        return []
    period = f"from {min(times_s):.0f} to {max(times_s):.0f} s"
    return [f"writes waited for their copies to spread over floors {period}"]


def _is_map_late(report: Report, until_s: float) -> bool:
    """Return whether more than the flight kept the map from being usable until `until_s`."""
    if report.explored_s is not None:
        return until_s - report.explored_s > _MAX_LAG_S
    median_s = report.surface_delay_s.p50
    is_slow = median_s is None or median_s > _MAX_LAG_S
    is_blocked = bool(report.stalled_shards or report.cut_off_nodes or report.full_disks)
    return until_s > 2 * _MAX_LAG_S and (is_slow or (is_blocked and bool(report.no_loss_failures)))


def _is_surface_missing(samples: Sequence[ScoreSample]) -> bool:
    """Return whether the last map that was not usable lacked data, rather than being wrong."""
    failures = next((sample.failures for sample in reversed(samples) if sample.failures), ())
    return any(f.measure in ("recall", "detail_recall", "free_recall", "path") for f in failures)


def _is_surface_misplaced(report: Report, samples: Sequence[ScoreSample]) -> bool:
    """Pose errors explain a low recall only if the surface that has arrived is wrong too."""
    failures = next((sample.failures for sample in reversed(samples) if sample.failures), ())
    is_imprecise = any(f.measure in ("precision", "detail_precision") for f in failures)
    return is_imprecise and is_pose_error_large(report.pose_error_m)


def _list_fault_causes(report: Report, until_s: float, plan: MissionPlan) -> Iterator[Bottleneck]:
    """Yield the faults that block delivery whatever the swarm does, if they explain the delay."""
    replicas = set(map(plan.get_node_name, plan.replica_ids))
    for fault in report.faults:
        end_s = math.inf if fault.end_s is None else fault.end_s
        if report.time_to_usable_s is None:
            explains_delay = fault.at_s < until_s - _MAX_LAG_S < end_s
        else:
            # A fault that outlasted the wait did not block what the map needed.
            start_s = report.explored_s or 0.0
            overlap_s = end_s - max(fault.at_s, start_s)
            explains_delay = end_s <= until_s and overlap_s >= (until_s - start_s) / 2
        if not explains_delay or fault.kind in ("loss", "collapse"):
            continue
        period = f"from {fault.at_s:.0f} s on"
        if end_s <= report.end_s:
            period = f"for {end_s - fault.at_s:.0f} s, from {fault.at_s:.0f} to {end_s:.0f} s"
        cause = f"({fault.kind}) {period}."
        if TABLET_NAME in fault.nodes:
            yield Bottleneck("outage", f"The binding limit was an outage of the tablet {cause}")
        elif 2 * (count := len(replicas.intersection(fault.nodes))) > len(replicas):
            subject = f"{count} of {len(replicas)} were unavailable"
            yield Bottleneck("replicas", f"The binding limit was the replicas: {subject} {cause}")
        elif fault.kind in ("partition", "out_of_range", "pause") and {*fault.nodes} - replicas:
            subject = f"{len(fault.nodes)} of {plan.drone_count} drones"
            yield Bottleneck("outage", f"The binding limit was an outage of {subject} {cause}")
    if report.time_to_usable_s is None:
        if count := len(report.cut_off_nodes):
            cause = f"{count} of the drones had no radio path to the tablet"
            yield Bottleneck("range", f"The binding limit was the radio's range: {cause}.")
        if count := sum(stall.lacks_replicas for stall in report.stalled_shards):
            cause = f"their loss stalled {count} of the shards"
            yield Bottleneck("replicas", f"The binding limit was the replicas: {cause}.")


def _list_possible_faults(report: Report, until_s: float, plan: MissionPlan) -> Iterator[str]:
    """Yield the faults that the mesh cannot compensate for, and that may have delayed the map."""
    replicas = set(map(plan.get_node_name, plan.replica_ids))
    begun = [fault for fault in report.faults if fault.at_s < until_s]
    for index in dict.fromkeys(fault.index for fault in begun):
        first, *_ = records = [fault for fault in begun if fault.index == index]
        names = {name for record in records for name in record.nodes}
        is_tolerated = bool(names) and names <= replicas and 2 * len(names) < len(replicas)
        # A crash also discards what a scout has seen, so its effect does not depend on its end.
        has_outlasted = first.kind not in {*CRASH_KINDS, "loss"} and (first.end_s or 0) > until_s
        if not is_tolerated and not (has_outlasted and report.time_to_usable_s is not None):
            subject = f" of {len(names)} of the nodes" if names else ""
            yield f"{first.kind}{subject} at {first.at_s:.0f} s"


def _describe_resource(resource: Resource, roofline: Roofline) -> Bottleneck:
    use = roofline.resources[resource]
    return Bottleneck(
        resource,
        f"The binding limit was {RESOURCE_LABELS[resource]}: {use.utilization:.0%} used on "
        f"{use.node}.",
    )


def _describe_delays(report: Report) -> str:
    if report.time_to_usable_s is not None and report.explored_s is not None:
        lag_s = report.time_to_usable_s - report.explored_s
        return f"the map was usable {lag_s:.0f} s after the scouts had seen enough"
    return "surface that the scouts had seen was late or missing on the tablet"
