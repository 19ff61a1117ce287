"""Reads the tablets' archives of a run directory."""

import sqlite3
from collections.abc import Iterable
from pathlib import Path

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.archive.store import Archive
from tilemesh.runtime.disk import FlashFile, get_archive_path
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError


def list_archive_paths(directory: RunDirectory, plan: MissionPlan) -> dict[str, Path]:
    """Return, by tablet name, the archives that exist."""
    names = map(plan.get_node_name, plan.tablet_ids)
    paths = {name: get_archive_path(directory.get_database_path(name)) for name in names}
    return {name: path for name, path in paths.items() if path.exists()}


def collect_archives(sources: Iterable[RunDirectory], output: RunDirectory, name: str) -> None:
    """Add to a collected tablet's archive what it had on the other hosts that ran it."""
    plan, path = output.read_plan(), get_archive_path(output.get_database_path(name))
    if path.parent.exists():
        archive = read_archive(path, plan)
        for source in sources:
            other = read_archive(get_archive_path(source.get_database_path(name)), plan)
            for segment in other.segments:
                archive.add_segment(segment)


def read_archive(path: Path, plan: MissionPlan) -> Archive:
    try:
        return Archive(FlashFile(path, use_fsync=False), plan.mission_id)
    except sqlite3.Error as error:
        raise ScenarioError(f"cannot read {path}: {error}") from error
