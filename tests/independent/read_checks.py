"""Promises 3 and 5. Each check yields one message per violation; promises.md lists them."""

from tests.independent.write_checks import CLOCK_TOLERANCE_S


def iterate_versioned_reads(observations):
    return (read for read in observations.successful_reads if read.get("version") is not None)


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


def check_restarted_tablet_current(observations):
    """After a restart, the tablet accepts no view older than a version acknowledged before it."""
    tablet_reads = [r for r in iterate_versioned_reads(observations) if r["node"] == "tablet"]
    for restart_s in observations.list_restart_times("tablet"):
        minimums = observations.get_acknowledged_versions(restart_s - CLOCK_TOLERANCE_S)
        for read in tablet_reads:
            minimum = minimums.get(read["tile"], 0)
            if read["t"] > restart_s and read["version"] < minimum:
                yield f"{read} follows a restart at {restart_s} s, expected version >= {minimum}"


def check_reads_match_log(observations):
    for read in iterate_versioned_reads(observations):
        if read["version"] != 0:
            entry = observations.entries_by_version.get((read["tile"], read["version"]))
            if entry is None or entry["digest"] != read["digest"]:
                yield f"{read} contradicts the log entry at that version: {entry}"


def check_views_deterministic(observations):
    """Equal (tile, version, quality) decode to equal views, and all unmapped tiles are equal."""
    first_reads = {}
    for read in iterate_versioned_reads(observations):
        tile = read["tile"] if read["version"] else None
        first = first_reads.setdefault((tile, read["version"], read["quality"]), read)
        if (first["digest"], first["view_digest"]) != (read["digest"], read["view_digest"]):
            yield f"two reads of one view differ: {first} and {read}"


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
