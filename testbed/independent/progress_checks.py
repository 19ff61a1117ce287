"""The state that a run must end in.

A run that drained must have completed everything. Any other must have completed the geometry that
began before `settled_s`; appearance may wait for idle air time without a limit.
"""

import math

from testbed.independent.observations import PROGRESS_TIMEOUT_S
from testbed.independent.write_checks import CLOCK_TOLERANCE_S


def select_due_records(observations, event):
    return [
        record
        for record in observations.select_events(event)
        if record["t"] < observations.settled_s
        and (
            observations.is_drained
            or observations.submissions.get(record["delta"], {}).get("sample_count")
        )
    ]


def find_last_restart_times(observations, kinds):
    """Return by node when its last fault of `kinds` ended; infinite if it never returned."""
    times_s = {}
    for fault in observations.run["faults"]:
        for node in fault["nodes"] if fault["kind"] in kinds else ():
            times_s[node] = max(fault["end_s"] or math.inf, times_s.get(node, 0))
    return times_s


def check_no_node_stopped(observations):
    yield from map(str, observations.run["violations"])


def check_every_delta_resolved(observations):
    """Only a scout's own crash may leave one of its deltas without an outcome."""
    resolved = {record["delta"] for record in observations.select_events("ack", "refuse")}
    restarts_s = find_last_restart_times(observations, {"crash", "wipe", "rollback", "destroy"})
    for submit in select_due_records(observations, "submit"):
        if submit["delta"] not in resolved and submit["t"] >= restarts_s.get(submit["node"], 0):
            yield f"{submit} has no outcome"


def check_reads_resume(observations):
    """A tile does not stay unavailable to a reader that keeps asking for it."""
    first_times_s, last_reads = {}, {}
    for read in observations.select_events("read"):
        key = read["node"], read["boot"], read["tile"]
        if read["status"] == "ok":
            first_times_s.pop(key, None)
        else:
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
    destroyed_count = len(observations.list_replica_faults({"destroy"}))
    expected_count = min(3, observations.replica_count - destroyed_count)
    deltas = [ack["delta"] for ack in select_due_records(observations, "ack")]
    for delta in observations.holders if observations.is_drained else deltas:
        if len(holders := observations.holders.get(delta, ())) < expected_count:
            yield f"delta {delta} is only on {sorted(holders)}, expected {expected_count} copies"


def check_tablet_current(observations):
    """What the tablet read before its disk was wiped does not count."""
    wiped_s = find_last_restart_times(observations, {"wipe"}).get("tablet", 0)
    held_versions = {
        read["tile"]: read.get("version") or 0
        for read in observations.successful_reads
        if read["node"] == "tablet" and read["t"] >= wiped_s - CLOCK_TOLERANCE_S
    }
    for ack in select_due_records(observations, "ack"):
        held = held_versions.get(ack["tile"], 0)
        if held < (ack["version"] if observations.is_drained else 1):
            yield f"the tablet ended with version {held} of the tile of {ack}"
