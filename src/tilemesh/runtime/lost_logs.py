"""Keeps for the audit the logs on the disks that end with their radios, and on wiped tablets.

Readers may have seen entries that were never acknowledged, or that a recovery has given other
versions since. These logs verify such reads. They count as no copy of an acknowledged delta, and
no node reads them.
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
        self._archives: dict[int, Archive] = {}

    def save_logs(self, name: str) -> None:
        """Call this before the replica's disk is removed. A damaged one adds what it can."""
        with suppress(sqlite3.DatabaseError), closing(self._directory.open_database(name)) as disk:
            import_replica_logs(self._open_archive(self._plan), disk)

    def save_archives(self, name: str) -> None:
        """Call this before the tablet's disk is removed."""
        open_file = partial(open_node_file, self._directory.get_database_path(name))
        for plan in *self._plan.earlier_plans, self._plan:
            with suppress(sqlite3.DatabaseError):
                if segments := Archive(open_file, plan.mission_id, plan.sortie.number).segments:
                    self._open_archive(plan).add_segments(segments)

    def add_logs(self, source: RunDirectory) -> None:
        """Add the lost logs that another host has kept of this sortie."""
        if segments := open_lost_logs(source, self._plan).segments:
            self._open_archive(self._plan).add_segments(segments)

    def _open_archive(self, plan: MissionPlan) -> Archive:
        if (sortie := plan.sortie.number) not in self._archives:
            _get_path(self._directory).parent.mkdir(exist_ok=True)
            self._archives[sortie] = open_lost_logs(self._directory, plan)
        return self._archives[sortie]


def open_lost_logs(directory: RunDirectory, plan: MissionPlan) -> Archive:
    open_file = partial(open_node_file, _get_path(directory))
    return Archive(open_file, plan.mission_id, plan.sortie.number)


def _get_path(directory: RunDirectory) -> Path:
    return directory.path / "lost-logs" / "replicas"
