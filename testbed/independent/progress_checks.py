"""The state that a run must end in.

A run that drained must have completed everything. Any other must have completed the geometry that
began before `settled_s`; appearance may wait for idle air time without a limit.
"""

import math

from testbed.independent.observations import PROGRESS_TIMEOUT_S
from testbed.independent.write_checks import CLOCK_TOLERANCE_S, DISK_LOSS_KINDS


def select_due_records(observations, event):
    return [
        record
        for record in observations.select_events(event)
        if record["t"] < observations.settled_s
        and record["tile"] not in observations.stalled_tiles
        and (
            observations.is_drained
            or observations.submissions.get(record["delta"], {}).get("sample_count")
        )
    ]


def find_last_restart_times(observations, kinds, before_s=math.inf):
    """Return by node the end of its last fault of `kinds` before `before_s`, which may be inf."""
    times_s = {}
    for fault in observations.run["faults"]:
        for node in fault["nodes"] if fault["kind"] in kinds and fault["at_s"] < before_s else ():
            times_s[node] = max(fault["end_s"] or math.inf, times_s.get(node, 0))
    return times_s


def check_no_node_stopped(observations):
    yield from map(str, observations.run["violations"])


def check_every_delta_resolved(observations):
    """Only a scout's own crash may leave one of its deltas without an outcome.

    If the replicas cannot spread, a delta that two of them have applied needs no acknowledgement.
    """
    resolved = {record["delta"] for record in observations.select_events("ack", "refuse")}
    if not observations.can_spread:
        resolved |= {delta for delta, holders in observations.holders.items() if len(holders) > 1}
    restarts_s = find_last_restart_times(observations, {"crash", "wipe", "rollback", "destroy"})
    for submit in select_due_records(observations, "submit"):
        if submit["delta"] not in resolved and submit["t"] >= restarts_s.get(submit["node"], 0):
            yield f"{submit} has no outcome"


def check_reads_resume(observations):
    """A tile does not stay unavailable to a reader that keeps asking for it."""
    first_times_s, last_reads = {}, {}
    for read in observations.select_events("read"):
        key = read["node"], read["boot"], read["tile"]
        if read["status"] == "ok" or read["tile"] in observations.stalled_tiles:
            first_times_s.pop(key, None)
        elif read["t"] <= observations.settled_s + PROGRESS_TIMEOUT_S:
            first_times_s.setdefault(key, read["t"])
            last_reads[key] = read
    last_successes_s = {}
    for read in observations.successful_reads:
        last_successes_s[read["tile"]] = max(read["t"], last_successes_s.get(read["tile"], 0))
    for key, first_s in first_times_s.items():
        read = last_reads[key]
        since_s = max(first_s, last_successes_s.get(read["tile"], 0))
        if since_s < observations.settled_s < read["t"] - PROGRESS_TIMEOUT_S / 2:
            yield f"{read}: no reader has got that tile since {since_s} s"


def check_three_copies(observations):
    """A member's disk that was lost after the last period without a fault counts as a copy."""
    end_s = observations.settled_s + PROGRESS_TIMEOUT_S - CLOCK_TOLERANCE_S
    destroyed_count = len(observations.list_replica_faults({"destroy"}))
    expected_count = min(3, observations.replica_count - destroyed_count)
    lost = {name for name, t, _ in observations.list_replica_faults(DISK_LOSS_KINDS) if t >= end_s}
    deltas = [ack["delta"] for ack in select_due_records(observations, "ack")]
    if observations.is_drained:  # `check_refused_not_applied` judges a refused delta.
        refused = {refusal["delta"] for refusal in observations.select_events("refuse")}
        deltas = [delta for delta in observations.holders if delta not in refused]
    for delta in deltas:
        holders = observations.holders.get(delta, set())
        if lost and len(holders) < expected_count:
            tile = observations.submissions[delta]["tile"]
            holders = holders | lost & observations.list_members(tile, end_s, math.inf)
        if len(holders) < expected_count:
            yield f"delta {delta} is only on {sorted(holders)}, expected {expected_count} copies"


def check_tablet_current(observations):
    """What the tablet read before its disk was wiped does not count, unless the wipe is recent."""
    end_s = observations.settled_s + CLOCK_TOLERANCE_S
    wiped_s = find_last_restart_times(observations, {"wipe"}, end_s).get("tablet", 0)
    held_versions = {
        read["tile"]: read.get("version") or 0
        for read in observations.successful_reads
        if read["node"] == "tablet" and read["t"] >= wiped_s - CLOCK_TOLERANCE_S
    }
    destructions = (fault for fault in observations.run["faults"] if fault["kind"] == "destroy")
    destroyed_s = min((f["at_s"] for f in destructions if "tablet" in f["nodes"]), default=math.inf)
    for ack in select_due_records(observations, "ack"):
        held, is_due = (
            held_versions.get(ack["tile"], 0),
            ack["t"] < destroyed_s - PROGRESS_TIMEOUT_S,
        )
        if is_due and held < (ack["version"] if observations.is_drained else 1):
            yield f"the tablet ended with version {held} of the tile of {ack}"
