"""Finds the files of a bag, and names those that are missing or not read."""

import re
from collections import defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Final

import yaml

from tilemesh.scenario.schema import BAG_SUFFIXES

_SIDECAR_SUFFIXES: Final = ("-wal", "-shm", "-journal")
"""Of SQLite."""
_PART_SUFFIXES: Final = (*BAG_SUFFIXES, ".active", ".zstd")
_MAX_FIRST_PART_NUMBER: Final = 999
"""A higher lowest number is a year or a time of day, and implies no earlier parts."""


def find_parts(path: Path, notes: list[str], warnings: list[str]) -> list[Path]:
    """Return the storage files of a directory, or the file `path` itself."""
    if not path.is_dir():
        prefix, _ = _split_part_number(path.name)
        if others := [
            file.name
            for file in sorted(path.parent.iterdir())
            if prefix and file != path and _split_part_number(file.name)[0] == prefix
            if _is_part(file)
        ]:
            notes.append(f"other parts of {path.name} are not in this bag: {', '.join(others)}")
        return [path] if _has_bag_suffix(path) else []
    files = [file for file in sorted(path.glob("[!.]*")) if _has_bag_suffix(file)]
    parts = [file for file in files if _is_part(file)]
    # `rosbag reindex` keeps the original, and rosbag2 deletes a file only after compressing it.
    originals = {file: file.name.replace(".orig.", ".").removesuffix(".zstd") for file in parts}
    parts = [
        file for file, name in originals.items() if name == file.name or path / name not in parts
    ]
    if unread := [file.name for file in files if file not in parts]:
        warnings.append(f"These files in {path} are not read: {', '.join(unread)}.")
    if missing := _list_missing_parts(path, parts):
        warnings.append(f"Parts of the bag {path} are missing: {', '.join(missing)}.")
    return parts


def _has_bag_suffix(file: Path) -> bool:
    name = file.name.lower()
    return any(suffix in name for suffix in BAG_SUFFIXES) and not name.endswith(_SIDECAR_SUFFIXES)


def _is_part(file: Path) -> bool:
    return _has_bag_suffix(file) and file.suffix.lower() in _PART_SUFFIXES and file.is_file()


def _split_part_number(name: str) -> tuple[str, int]:
    """Both recorders name their parts PREFIX_NUMBER; ROS 1 may put each part's time in PREFIX."""
    match = re.fullmatch(r"(.*_)(\d{1,6})\.[a-z.3]+", name, re.IGNORECASE)
    if match is None:
        return "", 0
    return re.sub(r"\d{4}(-\d\d){5}", "*", match[1]), int(match[2])


def _list_missing_parts(directory: Path, parts: list[Path]) -> list[str]:
    """Use the list in metadata.yaml, or without a readable one, the gaps in the parts' numbers."""
    with suppress(OSError, ValueError, yaml.YAMLError, KeyError, TypeError):
        metadata = yaml.safe_load((directory / "metadata.yaml").read_bytes())
        paths = metadata["rosbag2_bagfile_information"]["relative_file_paths"]
        names = {Path(path).name.removesuffix(".zstd") for path in paths}
        return sorted(names - {part.name.removesuffix(".zstd") for part in parts})
    numbers = defaultdict(list)
    for prefix, number in sorted(_split_part_number(part.name) for part in parts):
        numbers[prefix].append(number)
    return [
        f"{prefix}{first + 1}" + f" to {prefix}{second - 1}" * (second > first + 2)
        for prefix, values in numbers.items()
        for first, second in pairwise(
            [-1, *values] if values[0] <= _MAX_FIRST_PART_NUMBER else values
        )
        if second > first + 1
    ]
