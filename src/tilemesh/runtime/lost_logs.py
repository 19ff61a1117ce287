"""Keeps for the audit the logs on the disks that end with their radios. No node reads this.

Readers may have seen entries that were never acknowledged, and that no tablet has archived. These
logs verify such reads. They count as no copy of an acknowledged delta.
"""

import sqlite3
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.archive.disk_import import import_replica_logs
from tilemesh.replication.archive.store import Archive
from tilemesh.runtime.disk import open_node_file
from tilemesh.runtime.run_directory import RunDirectory


class LostLogWriter:
    def __init__(self, directory: RunDirectory, plan: MissionPlan) -> None:
        self._directory, self._plan = directory, plan
        self._archive: Archive | None = None

    def save_logs(self, name: str) -> None:
        """Call this before the replica's disk is removed. A damaged one adds what it can."""
        with suppress(sqlite3.DatabaseError):
            _get_path(self._directory).parent.mkdir(exist_ok=True)
            self._archive = self._archive or open_lost_logs(self._directory, self._plan)
            with closing(self._directory.open_database(name)) as database:
                import_replica_logs(self._archive, database)


def open_lost_logs(directory: RunDirectory, plan: MissionPlan) -> Archive:
    open_file = partial(open_node_file, _get_path(directory))
    return Archive(open_file, plan.mission_id, plan.sortie.number)


def _get_path(directory: RunDirectory) -> Path:
    return directory.path / "lost-logs" / "replicas"
