"""The versions that no final log has, since a collapse has destroyed all members of their shard.

`tilemesh replay` lists only an archive's current logs. The file is append-only, so a prefix of it
has the logs that a recovery has superseded, of which a collapse may have left no other copy.
"""

import bisect
import tempfile
from pathlib import Path

from testbed.independent.observations import run_replay
from testbed.independent.stored_logs import get_epoch
from testbed.independent.write_checks import CLOCK_TOLERANCE_S

_STEP_BYTES = 2000
_MEMBER_COUNT = 3


def replay_prefix(run_directory, archive_path, byte_count):
    with tempfile.TemporaryDirectory(prefix="tilemesh-check-") as directory:
        for path in run_directory.iterdir():
            if path.name != "nodes":
                Path(directory, path.name).symlink_to(path)
        for path in run_directory.glob("nodes/*/node.sqlite"):
            output_path = Path(directory, *path.parts[-3:])
            output_path.parent.mkdir(parents=True)
            output_path.symlink_to(path)
        Path(directory, *archive_path.parts[-3:]).write_bytes(
            archive_path.read_bytes()[:byte_count]
        )
        return [e for e in run_replay(directory)[0] if e["replica"] == archive_path.parent.name]


def list_first_epoch_entries(run_directory):
    """Return `Observations.destroyed_entries`, from the longest prefixes that have only epoch 0."""
    run_directory, entries = run_directory.resolve(), []
    for path in run_directory.glob("nodes/*/node.archive"):

        def has_later_epoch(byte_count, path=path):
            prefix_entries = replay_prefix(run_directory, path, byte_count)
            return any(get_epoch(entry["version"]) for entry in prefix_entries)

        byte_counts = range(0, path.stat().st_size, _STEP_BYTES)
        if index := bisect.bisect(byte_counts, False, key=has_later_epoch):
            entries += replay_prefix(run_directory, path, byte_counts[index - 1])
    return entries


def list_unacknowledged_reads(observations):
    """Return the reads that promise 5 excepts, as `Observations.destroyed_entries`.

    No log has their versions, which are above all acknowledged ones, and precede a collapse.
    """
    collapse_times_s = [
        fault["at_s"] + CLOCK_TOLERANCE_S
        for fault in observations.run["faults"]
        if fault["kind"] == "destroy"
        if sum(node.startswith("replica") for node in fault["nodes"]) >= _MEMBER_COUNT
    ]
    end_s = min(collapse_times_s, default=0)
    versions = observations.get_acknowledged_versions(end_s)
    return [
        {key: read[key] for key in ("tile", "version", "digest")} | {"delta": None}
        for read in observations.successful_reads
        if read["t"] < end_s and read["version"] > versions.get(read["tile"], 0)
        if not observations.find_state_digests(read["tile"], read["version"])
    ]
