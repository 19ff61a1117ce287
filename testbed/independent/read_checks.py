"""Promises 3 and 5. Each check yields one message per violation; promises.md lists them."""

from testbed.independent.stored_logs import get_delta_count
from testbed.independent.write_checks import CLOCK_TOLERANCE_S, is_restored


def iterate_versioned_reads(observations):
    return (read for read in observations.successful_reads if read.get("version") is not None)


def get_view_key(tile, version, quality):
    """Return what determines a view. A blank one depends on neither `tile` nor the epoch."""
    return (tile, version, quality) if get_delta_count(version) else (None, 0, quality)


def check_answers_name_version(observations):
    for read in observations.select_events("read"):
        if read["status"] not in ("ok", "unavailable") or read.get("version") is None:
            yield f"{read} lacks a version or a known status"


def check_reads_monotonic(observations):
    """The key omits `boot`: a restart does not excuse a lower version."""
    highest_versions = {}
    for read in iterate_versioned_reads(observations):
        key = (read["node"], read["tile"])
        highest = highest_versions.get(key, 0)
        if read["version"] < highest:
            yield f"{read} follows a read of version {highest}"
        highest_versions[key] = max(highest, read["version"])


def check_reads_follow_own_outcomes(observations):
    """An `ack` or a `refuse` also shows its scout a version, which bounds later reads."""
    highest_versions = {}
    for record in observations.select_events("read", "ack", "refuse"):
        key = (record["node"], record["tile"])
        highest = highest_versions.get(key, 0)
        if record.get("version") is None:
            continue
        if record["event"] != "read":
            highest_versions[key] = max(highest, record["version"])
        elif record["status"] == "ok" and record["version"] < highest:
            yield f"{record} follows an outcome that named version {highest}"


def check_restarted_reader_current(observations):
    """After a restart, a reader accepts no view older than a version acknowledged before it."""
    for fault in observations.list_restarts():
        restart_s, nodes = fault["end_s"], set(fault["nodes"])
        minimums = observations.get_acknowledged_versions(restart_s - CLOCK_TOLERANCE_S)
        for read in iterate_versioned_reads(observations):
            minimum = minimums.get(read["tile"], 0)
            if read["node"] in nodes and read["t"] > restart_s and read["version"] < minimum:
                yield f"{read} follows a restart at {restart_s} s, expected version >= {minimum}"


def check_reads_match_log(observations):
    for read in iterate_versioned_reads(observations):
        digests = observations.find_state_digests(read["tile"], read["version"])
        if digests.isdisjoint((None, read["digest"])):
            yield f"{read} contradicts the logs' digests at that version: {sorted(digests)}"


def check_views_deterministic(observations):
    """Equal (tile, version, quality) decode to equal views, and all unmapped tiles are equal."""
    first_reads = {}
    for read in iterate_versioned_reads(observations):
        key = get_view_key(read["tile"], read["version"], read["quality"])
        first = first_reads.setdefault(key, read)
        if (first["digest"], first["view_digest"]) != (read["digest"], read["view_digest"]):
            yield f"two reads of one view differ: {first} and {read}"


def check_base_matches_view(observations):
    """`base_digest` is the view that readers got at `base_version` and `base_quality`."""
    view_digests = {
        get_view_key(read["tile"], read["version"], read["quality"]): read["view_digest"]
        for read in iterate_versioned_reads(observations)
    }
    for submit in observations.submissions.values():
        key = get_view_key(submit["tile"], submit["base_version"], submit["base_quality"])
        # A scout may use version 0 without reading it.
        is_unread_blank = submit["base_version"] == 0 and key not in view_digests
        if not is_unread_blank and submit["base_digest"] != view_digests.get(key):
            yield f"{submit} names another base than the view {view_digests.get(key)}"


def check_reads_follow_submission(observations):
    for read in iterate_versioned_reads(observations):
        entries = (
            observations.find_entries(read["tile"], read["version"]) if read["version"] else ()
        )
        times_s = [observations.submissions.get(each["delta"], read)["t"] for each in entries]
        if read["t"] + CLOCK_TOLERANCE_S < min(times_s, default=0):
            yield f"{read} precedes the submission of that version at {min(times_s)} s"


def check_applied_was_submitted(observations):
    """After a recovery, a log may also merge a view that was read, under the tablet's node id."""
    keys = ("tile", "base_version", "sample_count")
    views = {(read["tile"], read["version"]) for read in iterate_versioned_reads(observations)}
    for entry in observations.entries_by_version.values():
        submit = observations.submissions.get(entry["delta"])
        if is_restored(entry) and entry["delta"].startswith("0-"):
            if (entry["tile"], entry["base_version"]) not in views:
                yield f"{entry} merges a view that nobody has read"
        elif submit is None or any(submit[key] != entry[key] for key in keys):
            yield f"{entry} does not match its submission: {submit}"
