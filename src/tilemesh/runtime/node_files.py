"""Checks before a node starts that its files are its own, writable and of a known format."""

import fcntl
import logging
import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet import store as tablet_store
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.storage import store
from tilemesh.replication.storage.failures import (
    DATABASE_ERRORS,
    Failure,
    diagnose_failure_in_place,
)
from tilemesh.replication.storage.formats import DatabaseFormat, LaterFormatError
from tilemesh.replication.storage.owner import ForeignDataError, check_owner, create_owner
from tilemesh.runtime.disk import SqliteDisk, connect_read_only, sync_path
from tilemesh.runtime.disk_progress import describe_outdated_disk
from tilemesh.runtime.history_owners import count_history_records
from tilemesh.runtime.run_directory import MISSION_STAMP_PREFIX, RunDirectory
from tilemesh.scenario.errors import ScenarioError

ANNOTATIONS_NAME: Final = "annotations.sqlite"
ANNOTATIONS_FORMAT: Final = DatabaseFormat("annotations", 5, (1, 2, 3))
_FIRST_OWNED_VERSIONS: Final = {"tablet": 3, "replica": 5, "annotations": 4}
"""By format, the first version that has the owner record."""
_logger = logging.getLogger(__name__)


def check_node_files(directory: RunDirectory, plan: MissionPlan, node_ids: Iterable[int]) -> None:
    """Raise `ScenarioError` unless the nodes may use their files.

    A failing disk is no reason to refuse, since its node tries again by itself.
    """
    _check_model(plan)
    for node_id in node_ids:
        name = plan.get_node_name(node_id)
        node_directory = directory.get_node_directory(name)
        line_paths = (
            directory.get_history_path(name),
            directory.get_telemetry_path(name),
            directory.get_flight_log_path(name),
        )
        for path in (node_directory, *node_directory.glob("*.sqlite*"), *line_paths):
            _check_permission(path)
        with suppress(OSError):
            _check_history(directory, plan, name)
        with suppress(sqlite3.Error):
            _check_database(directory, plan, node_id)
        with suppress(sqlite3.Error):
            _check_file(
                directory, plan, node_id, node_directory / ANNOTATIONS_NAME, ANNOTATIONS_FORMAT
            )


def claim_node_files(directory: RunDirectory, plan: MissionPlan, node_ids: tuple[int, ...]) -> None:
    """Check the nodes' files, and stamp their directories with the site id."""
    check_node_files(directory, plan, node_ids)
    directories = {directory.path / name for name in ("history", "telemetry", "flights", "results")}
    directories.update(map(directory.get_node_directory, plan.list_names(node_ids)))
    try:
        for path in sorted(directories):
            _check_permission(path)
            path.mkdir(parents=True, exist_ok=True)
            (path / f"{MISSION_STAMP_PREFIX}{plan.site_id}").touch()
            sync_path(path)
        for name in map(plan.get_node_name, node_ids):
            directory.get_node_stamp_path(plan, name).touch()
        sync_path(directory.path / "telemetry")
    except OSError as error:
        raise ScenarioError(f"cannot write to {directory.path}: {error}") from error


@contextmanager
def lock_node_files(
    directory: RunDirectory, plan: MissionPlan, node_ids: Iterable[int]
) -> Iterator[None]:
    """Lock claimed files, since two boots on one disk would overwrite each other's log."""
    with ExitStack() as stack:
        for name in map(plan.get_node_name, node_ids):
            file = stack.enter_context(directory.get_node_stamp_path(plan, name).open("ab"))
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError as error:
                raise ScenarioError(
                    f"{name} is already running from {directory.path}; stop it, or remove its id "
                    "from node_ids in its host's config"
                ) from error
            except OSError:  # The file system has no locks.
                continue
            stack.callback(fcntl.flock, file, fcntl.LOCK_UN)  # Forked processes share the lock.
        yield


def check_tablet_files(directory: RunDirectory, plan: MissionPlan, name: str) -> None:
    """Refuse foreign files, and warn of an outdated map, which may be the only one left."""
    check_marker_file(directory, plan)
    with suppress(sqlite3.Error):
        tablet_id = plan.tablet_ids[plan.list_names(plan.tablet_ids).index(name)]
        _check_database(directory, plan, tablet_id)
    with suppress(ScenarioError):  # Damaged telemetry says nothing about the map.
        if description := describe_outdated_disk(directory, name):
            _logger.warning("This is not the tablet's last map. %s.", description)


def check_marker_file(directory: RunDirectory, plan: MissionPlan) -> None:
    """Raise `ScenarioError` if a tablet's directory has the markers of another mission."""
    remedy = "Move it elsewhere, or copy its host's directory again, to an unused path"
    for tablet_id in plan.tablet_ids:
        path = directory.get_node_directory(plan.get_node_name(tablet_id)) / ANNOTATIONS_NAME
        with suppress(sqlite3.Error):
            _check_file(directory, plan, tablet_id, path, ANNOTATIONS_FORMAT, remedy)


def open_node_disk(
    directory: RunDirectory, plan: MissionPlan, node_id: int, use_fsync: bool
) -> SqliteDisk | None:
    """Return None for a scout, which has no disk."""
    if plan.get_role(node_id) == "scout":
        return None
    flash_bytes = None if node_id in plan.tablet_ids else plan.flash_bytes
    path = directory.get_database_path(plan.get_node_name(node_id))
    check_file = partial(_check_database, directory, plan, node_id)
    return SqliteDisk(path, flash_bytes, use_fsync, check_file)


def _check_model(plan: MissionPlan) -> None:
    """A replica with other weights would count as a copy of deltas that it refuses to apply."""
    model_hash = SceneModel(plan.merge_rule).model_hash
    if plan.model_hash not in (None, model_hash):
        raise ScenarioError(
            f"the mission was planned with model {plan.model_hash:08x}, but this installation has "
            f"model {model_hash:08x}; all hosts need the same release and weights"
        )


def _check_permission(path: Path) -> None:
    if os.access(path, os.F_OK) and not os.access(path, os.R_OK | os.W_OK):
        raise ScenarioError(
            f"no permission to write {path}; correct its mode, owner or mount, and start again"
        )


def _check_history(directory: RunDirectory, plan: MissionPlan, name: str) -> None:
    """A foreign record among the node's own may be a damaged byte, which must not stop it."""
    boot_counts, foreign_owner = count_history_records(directory, plan, name)
    if foreign_owner and not boot_counts:
        raise ScenarioError(
            f"{directory.get_history_path(name)} has records of {foreign_owner}, not of {name} of "
            f"mission {plan.mission_id}. Move it elsewhere, and start again"
        )


def _check_database(directory: RunDirectory, plan: MissionPlan, node_id: int) -> None:
    path = directory.get_database_path(plan.get_node_name(node_id))
    database_format = tablet_store.FORMAT if node_id in plan.tablet_ids else store.FORMAT
    _check_file(directory, plan, node_id, path, database_format)


def _check_file(
    directory: RunDirectory,
    plan: MissionPlan,
    node_id: int,
    path: Path,
    database_format: DatabaseFormat,
    remedy: str | None = None,
) -> None:
    """Raise `ScenarioError` for a foreign or later database, and `sqlite3.Error` if unreadable.

    A damaged one passes, since its node sets it aside.
    """
    owner = create_owner(plan, node_id)
    first_owned_version = _FIRST_OWNED_VERSIONS[database_format.name]

    def check_identity(database: sqlite3.Connection) -> None:
        check_owner(database, owner)
        version = database_format.read_version(database)
        if 0 < version < first_owned_version and directory.has_stamped_plan(plan):
            raise ForeignDataError("an earlier release wrote it, for another mission")

    if not path.exists():
        return
    with closing(connect_read_only(path)) as database:
        try:
            check_identity(database)
        except DATABASE_ERRORS as error:
            failure = diagnose_failure_in_place(error, database, check_identity)
            if failure is not Failure.DAMAGE:
                raise
        except LaterFormatError as error:
            raise ScenarioError(f"{path}: {error}; start the release that wrote it") from error
        except ForeignDataError as error:
            remedy = remedy or (
                f"Move {path}* elsewhere, and start again: "
                "the node then fetches its data from the others"
            )
            raise ScenarioError(f"{path}: {error}. {remedy}") from error
