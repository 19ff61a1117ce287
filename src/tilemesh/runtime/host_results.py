"""`results/`: one record for each start of a config, as `CONFIG.json`, `CONFIG.start-2.json`..."""

import re
from collections.abc import Iterable
from itertools import chain, count
from pathlib import Path

from tilemesh.runtime.json_files import read_versioned_json
from tilemesh.runtime.records import FORMAT_VERSION, RunRecord
from tilemesh.runtime.run_directory import RunDirectory


def find_unused_result_path(first_path: Path) -> Path:
    later_paths = (first_path.with_suffix(f".start-{number}.json") for number in count(2))
    return next(path for path in chain([first_path], later_paths) if not path.exists())


def read_host_results(directories: Iterable[RunDirectory]) -> dict[str, list[RunRecord]]:
    """Return each config's records by `end_s`. A copy of a record, as in a backup, counts once."""
    results: dict[str, set[RunRecord]] = {}
    for directory in directories:
        for path in directory.path.glob("results/[!.]*.json"):
            record = read_versioned_json(path, RunRecord, FORMAT_VERSION)
            results.setdefault(re.sub(r"\.start-\d+$", "", path.stem), set()).add(record)
    return {
        name: sorted(results[name], key=lambda record: (record.end_s, repr(record)))
        for name in sorted(results)
    }
