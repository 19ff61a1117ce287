"""Keeps for the scorer what the tablet held before a fault took its disk. No node reads this."""

import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from tilemesh.nodes.tablet.store import StoredView
from tilemesh.runtime.json_files import replace_file
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.runtime.tablet_views import (
    TABLET_NAME,
    PersonListing,
    read_person_listings,
    read_tablet_views,
)
from tilemesh.scenario.errors import ScenarioError

_DIRECTORY_NAME: Final = "lost-maps"


class LostMap(NamedTuple):
    lost_at: float
    views: list[StoredView]
    people: Sequence[list[PersonListing]] = ()


def save_lost_map(directory: RunDirectory, name: str, lost_at: float) -> None:
    """Call this before the disk is removed. A damaged database counts as an empty map."""
    lost_map = LostMap(lost_at, [])
    with suppress(sqlite3.DatabaseError):
        views = read_tablet_views(directory, name=name).views
        lost_map = LostMap(lost_at, views, read_person_listings(directory, name))
    path = directory.path / _DIRECTORY_NAME / f"{name}-{lost_at:010.3f}.msgpack"
    path.parent.mkdir(exist_ok=True)
    if not path.exists():  # A second fault of the same instant finds an empty disk.
        replace_file(path, msgspec.msgpack.encode(lost_map))


def list_lost_map_paths(directory: RunDirectory, name: str = TABLET_NAME) -> list[Path]:
    """Return them in the order of their times."""
    paths = directory.path.glob(f"{_DIRECTORY_NAME}/{name}-*.msgpack")
    return sorted(path for path in paths if path.stem.rpartition("-")[0] == name)


def read_lost_map(path: Path) -> LostMap:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=LostMap)
    except msgspec.DecodeError as error:
        raise ScenarioError(f"{path} is damaged: {error}") from error


def collect_lost_maps(sources: Sequence[RunDirectory], output: RunDirectory) -> None:
    for source in sources:
        for path in source.path.glob(f"{_DIRECTORY_NAME}/*.msgpack"):
            (output.path / _DIRECTORY_NAME).mkdir(exist_ok=True)
            (output.path / _DIRECTORY_NAME / path.name).write_bytes(path.read_bytes())
