"""Promises 3 and 5. Each check yields one message per violation; promises.md lists them."""

from testbed.independent.write_checks import CLOCK_TOLERANCE_S


def iterate_versioned_reads(observations):
    return (read for read in observations.successful_reads if read.get("version") is not None)


def get_view_key(tile, version, quality):
    """Return what determines a view. At `version` 0 it does not depend on `tile`."""
    return (tile if version else None, version, quality)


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
        if read["version"] != 0:
            entry = observations.entries_by_version.get((read["tile"], read["version"]))
            if entry is None and observations.is_version_unapplied(read["tile"], read["version"]):
                continue
            if entry is None or entry["digest"] != read["digest"]:
                yield f"{read} contradicts the log entry at that version: {entry}"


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
        entry = observations.entries_by_version.get((read["tile"], read["version"]))
        submit = entry and observations.submissions.get(entry["delta"])
        if submit and read["t"] + CLOCK_TOLERANCE_S < submit["t"]:
            yield f"{read} precedes the submission of that version at {submit['t']} s"


def check_applied_was_submitted(observations):
    keys = ("tile", "base_version", "sample_count")
    for entry in observations.entries_by_version.values():
        submit = observations.submissions.get(entry["delta"])
        if submit is None or any(submit[key] != entry[key] for key in keys):
            yield f"{entry} does not match its submission: {submit}"
