"""The state that a run must end in. All but the first check apply to a drained run only."""


def check_no_node_stopped(observations):
    yield from map(str, observations.run["violations"])


def check_every_delta_resolved(observations):
    """Only a scout's own crash may leave one of its deltas without an outcome."""
    if not observations.is_drained:
        return
    resolved = {record["delta"] for record in observations.select_events("ack", "refuse")}
    last_crash_s = {}
    for fault in observations.run["faults"]:
        if fault["kind"] in ("crash", "wipe", "rollback", "destroy"):
            for node in fault["nodes"]:
                end_s = fault["end_s"] or float("inf")
                last_crash_s[node] = max(end_s, last_crash_s.get(node, 0))
    for delta, submit in observations.submissions.items():
        if delta not in resolved and submit["t"] >= last_crash_s.get(submit["node"], 0):
            yield f"{submit} has no outcome"


def check_three_copies(observations):
    if not observations.is_drained:
        return
    destroyed_count = len(observations.list_replica_faults({"destroy"}))
    expected_count = min(3, observations.replica_count - destroyed_count)
    for delta, holders in observations.holders.items():
        if len(holders) < expected_count:
            yield f"delta {delta} is only on {sorted(holders)}, expected {expected_count} copies"


def check_tablet_current(observations):
    if not observations.is_drained:
        return
    held_versions = {
        read["tile"]: read.get("version") or 0
        for read in observations.successful_reads
        if read["node"] == "tablet"
    }
    for tile, version in observations.get_acknowledged_versions().items():
        if (held := held_versions.get(tile, 0)) < version:
            yield f"the tablet ended with version {held} of tile {tile}, expected {version}"
