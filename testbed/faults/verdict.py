"""Flies one case, and checks the promises and progress."""

import tempfile
from collections import Counter
from contextlib import closing
from typing import NamedTuple

from testbed.faults.disturbed_simulator import DisturbedSimulator
from testbed.independent.observations import load_observations
from testbed.missions.flights import list_violations
from tilemesh.evaluation.audit.run_audit import audit_history
from tilemesh.evaluation.history import read_history
from tilemesh.evaluation.parallel import limit_workers
from tilemesh.model.findings.reports import PERSON_RADIUS_M, measure_separation, read_findings
from tilemesh.nodes.tablet.store import TabletStore
from tilemesh.runtime.tablet_views import read_tablet_views

_REPLICA_COUNTERS = (
    "duplicates_suppressed",
    "elections",
    "replacements",
    "recoveries",
    "member_changes",
    "disk_errors",
    "withheld_outcomes",
)


class Verdict(NamedTuple):
    seed: int
    violations: list[str]
    counts: Counter
    """What happened, which shows that the search reaches the paths that it is meant to test."""


def check_case(case, output_directory=None):
    """Keep the run directory only if `output_directory` is given."""
    with tempfile.TemporaryDirectory(prefix="tilemesh-search-") as temporary_directory:
        simulator = DisturbedSimulator(case, output_directory or temporary_directory)
        with closing(simulator.checker):
            record = simulator.run()
        if record.end_reason == "interrupted":
            raise KeyboardInterrupt
        directory = simulator.mission.directory
        history = read_history(directory)
        simulator.checker.check_bases(history)
        with limit_workers(1):
            audit = audit_history(directory, history)
        violations = [*record.violations, *simulator.checker.violations, *audit.violations]
        violations += _check_samples(simulator)
        violations += [f"progress: {t}" for t in _check_progress(simulator, record, history)]
        if case.has_thermal:
            violations += _check_people(simulator)
        if case.is_field or simulator.operator.recovered_shards:
            observations = load_observations(directory.path)
            destroyed_logs = simulator.injector.destroyed_logs
            observations.destroyed_entries = destroyed_logs.list_versions(history.acks)
            violations += list_violations(observations)
        return Verdict(case.seed, violations, _count_events(simulator, record, audit))


def _list_survivors(simulator, role):
    plan, latest = simulator.mission.plan, simulator.control.latest
    return [
        latest[plan.get_node_name(node_id)]
        for node_id in simulator.hosts
        if plan.get_role(node_id) == role and node_id not in simulator.injector.lost_ids
    ]


def _check_samples(simulator):
    for scout in _list_survivors(simulator, "scout"):
        samples = scout.status["samples"]
        if samples["observed"] != sum(samples.values()) - samples["observed"]:
            yield f"samples: the states of {scout.node} do not add up: {samples}"


def _check_people(simulator):
    """The tablet lists everyone of whom its map has a report, each under a number of their own."""
    if not _list_survivors(simulator, "tablet"):
        return
    directory = simulator.mission.directory
    with closing(directory.open_database("tablet")) as database:
        candidates = TabletStore(database).read_status().people
    simulator.counts["people"] = len(candidates)
    numbers = [candidate.number for candidate in candidates if candidate.number]
    if len(set(numbers)) < len(numbers):
        yield f"people: a number names two candidates: {numbers}"
    positions = [report.position for candidate in candidates for report in candidate.reports]
    for view in read_tablet_views(directory).views:
        for report in read_findings(view.data).reports:
            if not any(
                measure_separation(report.position, p) <= PERSON_RADIUS_M for p in positions
            ):
                yield f"people: the tablet lists nobody for {report} of tile {view.tile}"


def _check_progress(simulator, record, history):
    """Once the faults have ended, every delta is resolved and every copy catches up."""
    scouts, tablets = _list_survivors(simulator, "scout"), _list_survivors(simulator, "tablet")
    if record.end_reason != "drained":
        busy = [node.node for node in scouts + tablets if not node.status["is_drained"]]
        shards = {r.node: r.status["shards"] for r in _list_survivors(simulator, "replica")}
        yield f"not drained at {record.end_s:.0f} s; busy clients: {busy}; shards: {shards}"
    boots = {(scout.node, scout.boot) for scout in scouts}
    for delta, submit in history.submits.items():
        is_resolved = delta in history.acks or delta in history.refusals
        if (submit.node, submit.boot) in boots and not is_resolved:
            yield f"delta {delta}, submitted at {submit.t:.1f} s, has no outcome"
    if not history.acks and scouts:
        yield "no delta was acknowledged"
    if tablets:
        held = {v.tile: v.version for v in read_tablet_views(simulator.mission.directory).views}
        behind = {ack.tile for ack in history.acks.values() if held.get(ack.tile, 0) < ack.version}
        if behind:
            yield f"the tablet lacks acknowledged versions of tiles {sorted(behind)}"


def _count_events(simulator, record, audit):
    mission, counts = simulator.mission, simulator.counts
    counts.update(fault.kind for fault in record.faults if fault.nodes)
    counts.update(
        acknowledged=audit.acknowledged_count,
        refused=audit.refused_count,
        reads=audit.read_count,
        collisions=len(record.collisions),
        mission_seconds=round(record.end_s),
        double_losses=int(simulator.injector.has_double_loss),
        approved_recoveries=len(simulator.operator.recovered_shards),
    )
    for name in mission.names[1 : mission.plan.replica_count + 1]:
        for boot in mission.directory.read_final_telemetry(name):
            counts.update({key: boot.status.get(key, 0) for key in _REPLICA_COUNTERS})
    return counts
