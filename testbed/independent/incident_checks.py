"""The promises of a run with `swarm.radio_time_s`, whose logs end in the tablets' archives.

The replicas' disks are gone by then, so these checks replace those that count or read them.
"""

import math
from collections import Counter, defaultdict

from testbed.independent.read_checks import iterate_versioned_reads
from testbed.independent.stored_logs import EPOCH_STRIDE, get_delta_count, get_epoch
from testbed.independent.write_checks import CLOCK_TOLERANCE_S


def find_sortie_number(observations, version):
    return sum(sortie.first_epoch <= get_epoch(version) for sortie in observations.sorties) - 1


def find_open_sortie(observations, t=math.inf):
    """Return the number of the last sortie whose own logs have begun by `t`."""
    sorties = enumerate(observations.sorties)
    return max(n for n, s in sorties if s.has_logs and s.start_s - CLOCK_TOLERANCE_S <= t)


def list_logged_digests(observations):
    """Return (tile, version, digest) of each log entry, and of each checkpoint's mapped tiles."""
    return [(entry["tile"], entry["version"], entry["digest"]) for entry in observations.log] + [
        (tile, sortie.first_epoch * EPOCH_STRIDE + 1, origin.digest)
        for sortie in observations.sorties
        for tile, origins in sortie.origins.items()
        for origin in origins
        if origin.version
    ]


def list_longest_logs(observations):
    """Return by (tile, sortie number) the entries of the log that reaches the highest version."""
    logs = defaultdict(lambda: defaultdict(list))
    for entry in sorted(observations.log, key=lambda entry: entry["version"]):
        number = find_sortie_number(observations, entry["version"])
        logs[entry["tile"], number][entry["replica"]].append(entry)
    return {
        key: max(copies.values(), key=lambda entries: entries[-1]["version"])
        for key, copies in logs.items()
    }


def list_included_deltas(observations, logs, tile):
    """Return the deltas in the last sortie's state of `tile`, by following its checkpoints."""
    deltas, number, max_count = [], find_open_sortie(observations), math.inf
    while True:
        entries = logs.get((tile, number), ())
        deltas += [e["delta"] for e in entries if get_delta_count(e["version"]) <= max_count]
        origin = max(observations.sorties[number].origins.get(tile, ()), default=None)
        if origin is None or not origin.version or origin.sortie >= number:
            return deltas
        number, max_count = origin.sortie, get_delta_count(origin.version)


def check_version_has_one_content(observations):
    """Compares all readers, acknowledgements, archives, disks and checkpoints of all sorties."""
    digests, deltas = defaultdict(set), defaultdict(set)
    for tile, version, digest in list_logged_digests(observations):
        digests[tile, version].add(digest)
    for read in iterate_versioned_reads(observations):
        if get_delta_count(read["version"]):
            digests[read["tile"], read["version"]].add(read["digest"])
    for record in observations.log + observations.select_events("ack"):
        deltas[record["tile"], record["version"]].add(record["delta"])
    for (tile, version), contents in (*digests.items(), *deltas.items()):
        if len(contents) > 1:
            yield f"version {version} of tile {tile} has the contents {sorted(contents)}"


def check_acknowledged_archived(observations):
    for ack in observations.select_events("ack"):
        if ack["delta"] not in observations.holders:
            yield f"{ack} is in no archive and on no disk"


def check_reads_archived(observations):
    versions = {(tile, version) for tile, version, _ in list_logged_digests(observations)}
    for read in iterate_versioned_reads(observations):
        if get_delta_count(read["version"]) and (read["tile"], read["version"]) not in versions:
            yield f"{read} names a version that no log or checkpoint has"


def check_checkpoint_continues_log(observations):
    """All disks have one origin for each tile, and that is a state of an earlier sortie."""
    states = set(list_logged_digests(observations))
    for number, sortie in enumerate(observations.sorties):
        for tile, origins in sortie.origins.items():
            origin, *others = origins
            is_earlier = find_sortie_number(observations, origin.version) == origin.sortie < number
            is_logged = is_earlier and (tile, origin.version, origin.digest) in states
            if others or (origin.version and not is_logged):
                yield f"sortie {number} starts tile {tile} from {sorted(origins)}"


def check_last_sortie_has_each_delta_once(observations):
    """That covers every acknowledged delta of every sortie, and excludes the refused ones."""
    logs, outcomes = list_longest_logs(observations), observations.select_events("ack", "refuse")
    counts = Counter(
        delta
        for tile in {record["tile"] for record in observations.log + outcomes}
        for delta in list_included_deltas(observations, logs, tile)
    )
    for delta in (delta for delta, count in counts.items() if count > 1):
        yield f"the last sortie includes delta {delta} {counts[delta]} times"
    for outcome in outcomes:
        if (outcome["event"] == "ack") != (outcome["delta"] in counts):
            yield f"the last sortie has {counts[outcome['delta']]} copies of {outcome}"


def check_every_sortie_writes(observations):
    """Acknowledgements name the one sortie whose logs are open. Each team and log gets some."""
    author_numbers, log_numbers = set(), set()
    for ack in observations.select_events("ack"):
        drone_number = int(ack["node"].rpartition("-")[2])
        author_numbers.add(sum(s.drone_offset < drone_number for s in observations.sorties) - 1)
        log_numbers.add(number := find_open_sortie(observations, ack["t"]))
        if find_sortie_number(observations, ack["version"]) != number:
            yield f"{ack} names a version of another sortie than {number}"
    for number, sortie in enumerate(observations.sorties):
        if number not in author_numbers or (sortie.has_logs and number not in log_numbers):
            yield f"sortie {number} has no acknowledged delta"


def check_tablets_archive_last_sortie(observations):
    """A tablet that no fault has hit since the last launch has archived all of that sortie."""
    start_s = observations.sorties[find_open_sortie(observations)].start_s
    failed = {
        node
        for fault in observations.run["faults"]
        if (fault["end_s"] or math.inf) >= start_s
        for node in fault["nodes"]
    }
    for name in observations.tablet_names:
        for ack in observations.select_events("ack") if name not in failed else ():
            if ack["t"] >= start_s and name not in observations.holders.get(ack["delta"], ()):
                yield f"the archive of {name} lacks {ack}"
