"""Moves a site's archives and checkpoints between the disks of nodes that are not running."""

import logging
from collections.abc import Iterable
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.mission import PLANNED_LAUNCH_ID, MissionPlan
from tilemesh.replication.archive.disk_import import import_replica_logs
from tilemesh.replication.checkpoint.history import SiteHistory
from tilemesh.replication.registers.holder import read_stored_writes
from tilemesh.replication.registers.writes import Namespace, Write, is_operator_state
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.formats import LaterFormatError
from tilemesh.replication.storage.owner import (
    ForeignDataError,
    check_owner,
    create_owner,
    read_owner,
)
from tilemesh.runtime.disk import open_node_file
from tilemesh.runtime.run_directory import DATABASE_NAME, RunDirectory

CARRIED_HISTORY_NAME: Final = "site"
_logger = logging.getLogger(__name__)


def open_history(database_path: Path, plan: MissionPlan) -> SiteHistory:
    """Return the archives and checkpoints beside a node's database, which need not exist."""
    open_file = partial(open_node_file, database_path, use_fsync=True)
    return SiteHistory(open_file, plan, SceneModel(plan.merge_rule))


def open_carried_history(directory: RunDirectory, plan: MissionPlan) -> SiteHistory:
    """Return the copy in a sortie's directory, which the other tablets adopt with its plan."""
    return open_history(directory.path / CARRIED_HISTORY_NAME / DATABASE_NAME, plan)


def import_replica_disks(
    history: SiteHistory, directory: RunDirectory, replica_ids: Iterable[int]
) -> set[Write]:
    """Add the logs and the checkpoint on those disks of the last sortie that `directory` has.

    Return the operator's writes and the people on them, which a lost tablet may have saved.
    """
    plan, writes = history.plan, set[Write]()
    sortie, planned = plan.sortie.number, replace(plan, launch_id=PLANNED_LAUNCH_ID)
    for node_id in replica_ids:
        if not (path := directory.get_database_path(name := plan.get_node_name(node_id))).exists():
            continue
        try:
            history.add_checkpoint(open_history(path, plan))
            with closing(directory.open_database(name)) as database:
                owner = create_owner(plan, node_id)
                if owner != read_owner(database) == create_owner(planned, node_id):
                    continue  # A launch disk from `tilemesh plan`, whose drone ran elsewhere.
                check_owner(database, owner)
                import_replica_logs(history.open_archive(sortie), database)
                writes.update(read_stored_writes(database))
        except (*DATABASE_ERRORS, ForeignDataError, LaterFormatError) as error:
            _logger.warning("Cannot read the disk of %s: %s", name, error)
    return {w for w in writes if is_operator_state(w.key) or w.key[0] == Namespace.PERSON_NUMBER}
