"""Reads the tablets' archives of a run directory."""

import sqlite3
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


def read_archive(path: Path, plan: MissionPlan) -> Archive:
    try:
        return Archive(FlashFile(path, use_fsync=False), plan.mission_id)
    except sqlite3.Error as error:
        raise ScenarioError(f"cannot read {path}: {error}") from error
