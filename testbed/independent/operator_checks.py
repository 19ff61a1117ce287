"""What the tablets promise to HTTP clients. Each check yields one message per violation."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate

from testbed.independent.stored_logs import get_delta_count

PROPAGATION_TIMEOUT_S = 30
"""Of mission time: a tablet's list counts as complete for 20 s after a read, which takes time."""
_SAVED_STATUSES = {200, 201, 204}


@dataclass
class Requests:
    """`records` are those of all `Operator`s. `digests` has each known (tile, version)'s states."""

    records: list[dict]
    digests: dict[tuple[int, int], set[str]]

    def select_answers(self, *prefixes):
        reads = (r for r in self.records if r["method"] == "GET" and r["status"] == 200)
        return [record for record in reads if record["path"].startswith(prefixes)]

    @cached_property
    def marker_writes(self):
        """Those that may have taken effect, which includes the unanswered ones."""
        writes = (record for record in self.records if "replaces" in record)
        return [write for write in writes if not 400 <= (write["status"] or 0) <= 503]

    @cached_property
    def marker_lists(self):
        """(record, markers, whether the tablet calls them complete) for each answer with a list."""
        return [
            (read, read["answer"], not read["is_partial"])
            if read["path"] == "markers"
            else (read, read["answer"]["markers"], not read["answer"]["may_lack_markers"])
            for read in self.select_answers("markers", "status")
        ]

    @cached_property
    def ancestors(self):
        """By text: that text, and all that it has replaced, directly or not."""
        ancestors = {}
        for write in sorted(self.marker_writes, key=lambda write: write["sent_s"]):
            if write["body"]:
                texts = (ancestors.get(text, {text}) for text in write["replaces"])
                ancestors[write["body"]["text"]] = {write["body"]["text"]}.union(*texts)
        return ancestors

    def list_replaced_texts(self, write):
        return set().union(*(self.ancestors.get(text, {text}) for text in write["replaces"]))

    @cached_property
    def _clock(self):
        statuses = sorted(self.select_answers("status"), key=lambda read: read["sent_s"])
        times_s = [read["answer"]["t"] for read in statuses]
        return [read["sent_s"] for read in statuses], list(accumulate(times_s, max))

    def is_due(self, write, read):
        """Return whether `write` was saved early enough that a complete `read` must reflect it."""
        if write["status"] not in _SAVED_STATUSES or read["sent_s"] < write["answered_s"]:
            return False
        if write["tablet"] == read["tablet"]:
            return True
        wall_times_s, times_s = self._clock
        index = bisect.bisect(wall_times_s, write["answered_s"])
        saved_s = times_s[index] if index < len(times_s) else math.inf
        return read["path"] != "markers" and read["answer"]["t"] > saved_s + PROPAGATION_TIMEOUT_S


def describe(record):
    time_text = f"at {record['sent_s']:.2f}"
    return f"{record['method']} {record['path']} on tablet {record['tablet']} {time_text}"


def list_texts(markers):
    return [version["text"] for marker in markers for version in (marker, *marker["conflicts"])]


def check_no_server_error(requests):
    for record in requests.records:
        if record["status"] in (400, 422, 500):
            yield f"{describe(record)} got {record['status']}: {record['answer']}"


def check_http_versions_monotonic(requests):
    """That holds for all of a tablet's clients and queries together, and across its restarts.

    The viewer of a finished run cannot wait for the shards, so it may list a tile as unverified.
    """
    reads = requests.select_answers("status", "tiles/", "floors/", "route", "progress")
    reads = [read for read in reads if "accepts_rollback" not in read["path"]]
    events = [(read[key], key, read) for read in reads for key in ("sent_s", "answered_s")]
    highest_versions = defaultdict(int)
    for _, key, read in sorted(events, key=lambda event: event[:2]):
        unverified_tiles = read["answer"]["unverified_tiles"] if "is_final" in read else ()
        for tile, version in read["answer"]["versions"]:
            highest = highest_versions[read["tablet"], tile]
            if key == "answered_s":
                highest_versions[read["tablet"], tile] = max(highest, version)
            elif version < highest and tile not in unverified_tiles:
                yield f"{describe(read)} names version {version} of tile {tile} after {highest}"


def check_http_versions_exist(requests):
    for read in requests.select_answers("status", "tiles/", "floors/", "route", "progress"):
        digest = read["answer"].get("digest")
        for tile, version in read["answer"]["versions"]:
            digests = requests.digests.get((tile, version), ())
            if get_delta_count(version) and (not digests or (digest and digest not in digests)):
                yield f"{describe(read)} has state {digest} as version {version} of tile {tile}"


def check_markers_were_written(requests):
    """Each text is shown at most once, and only after a request that may have written it."""
    writes = sorted(requests.marker_writes, key=lambda write: -write["sent_s"])
    times_s = {write["body"]["text"]: write["sent_s"] for write in writes if write["body"]}
    for read, markers, _ in requests.marker_lists:
        texts = list_texts(markers)
        for text in texts:
            if texts.count(text) > 1 or times_s.get(text, math.inf) > read["answered_s"]:
                yield f"{describe(read)} has {texts.count(text)} copies of {text!r}"


def check_saved_markers_listed(requests):
    """A complete list has each saved text, unless an edit or a deletion has replaced it."""
    deletions = [write for write in requests.marker_writes if not write["body"]]
    for read, markers, is_complete in requests.marker_lists:
        texts = set().union(*(requests.ancestors.get(text, ()) for text in list_texts(markers)))
        for deletion in (each for each in deletions if each["sent_s"] < read["answered_s"]):
            texts |= requests.list_replaced_texts(deletion)
        for write in requests.marker_writes if is_complete else ():
            if (
                write["body"]
                and write["body"]["text"] not in texts
                and requests.is_due(write, read)
            ):
                yield f"{describe(read)} lacks {write['body']['text']!r} of {describe(write)}"


def check_replaced_texts_stay_gone(requests):
    replacements = [(w, requests.list_replaced_texts(w)) for w in requests.marker_writes]
    for read, markers, is_complete in requests.marker_lists:
        texts = set(list_texts(markers))
        for write, replaced_texts in replacements if is_complete else ():
            if texts & replaced_texts and requests.is_due(write, read):
                yield f"{describe(read)} has {texts & replaced_texts} after {describe(write)}"


def check_marker_numbers_unique(requests):
    """No client moves a marker, so its position identifies it."""
    markers = [marker for _, each, _ in requests.marker_lists for marker in each]
    markers += [w["answer"] for w in requests.marker_writes if w["status"] == 201]
    positions = defaultdict(set)
    for marker in markers:
        for number in {marker["id"], marker["number"]} - {None}:
            positions[number].add(tuple(marker["position"]))
    for number, found in positions.items():
        if len(found) > 1:
            yield f"number {number} names the markers at {sorted(found)}"


def check_saved_region_in_force(requests):
    """The region in force is not one that was answered before a saved one was sent."""
    writes = [r for r in requests.records if r["path"].startswith("priority-region")]
    writes_by_corner = {tuple(write["body"]["corners"][0]): write for write in writes}
    for read in requests.select_answers("status"):
        region = read["answer"]["priority_region"]
        source = writes_by_corner.get(tuple(region["minimum"])) if region else None
        answered_s = source["answered_s"] if source and source["status"] else -math.inf
        if region and not source:
            yield f"{describe(read)} has {region}, which nobody has marked"
        elif not read["answer"]["may_lack_markers"] and (not source or source["status"]):
            for write in writes:
                if write["sent_s"] > answered_s + 1 and requests.is_due(write, read):
                    yield f"{describe(read)} has the region {region} after {describe(write)}"
