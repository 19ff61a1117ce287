"""Delivers the operator's recovery to replicas that run from a directory on this host.

The message is the one that a tablet sends by radio. It travels in a file that the replica takes
from its directory. A file that outlasts the boot to which it is addressed is void.
"""

import sqlite3
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from typing import Final, NamedTuple

import msgspec

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.storage import store
from tilemesh.replication.wire import ForceRecovery
from tilemesh.runtime.disk import get_recovery_request_path, is_database_open
from tilemesh.runtime.json_files import replace_file
from tilemesh.runtime.run_directory import RunDirectory
from tilemesh.scenario.errors import ScenarioError

_ATTEMPT_COUNT: Final = 30
_ATTEMPT_INTERVAL_S: Final = 1.0
"""A survivor ignores the request until it has noticed that its leader or its quorum is gone."""


class RecoveryResult(NamedTuple):
    shard: int
    has_failed: bool
    description: str


def is_node_running(directory: RunDirectory, name: str) -> bool:
    try:
        return is_database_open(directory.get_database_path(name))
    except sqlite3.Error as error:
        raise ScenarioError(f"cannot open the disk of {name} for writing: {error}") from error


def request_recoveries(
    directory: RunDirectory, plan: MissionPlan, recoveries: Sequence[ForceRecovery], *, waits: bool
) -> Iterator[RecoveryResult]:
    """Yield one result for each of `recoveries`. If it `waits`, no request outlasts the call."""
    pending = {each: plan.get_node_name(each.report.sender.node_id) for each in recoveries}
    if not waits:
        _write_requests(directory, pending)
        for recovery, name in pending.items():
            yield RecoveryResult(recovery.report.shard, False, f"{name} is asked to take over.")
        return
    database_paths = set(map(directory.get_database_path, pending.values()))
    try:
        for _ in range(_ATTEMPT_COUNT):
            if not pending:
                break
            _write_requests(directory, pending)
            time.sleep(_ATTEMPT_INTERVAL_S)
            for recovery, name in list(pending.items()):
                if _has_taken_over(directory, name, recovery):
                    del pending[recovery]
                    description = (
                        f"{name} has taken over, and saves once it reaches a second replica. "
                        "If it restarts before that, repeat this command."
                    )
                    yield RecoveryResult(recovery.report.shard, False, description)
    finally:
        for path in database_paths:
            get_recovery_request_path(path).unlink(missing_ok=True)
    for recovery, name in pending.items():
        description = (
            f"{name} has not taken over. It has a leader, is paused, or has restarted or changed "
            "since its disk was read. If the shard stays stalled, repeat this command."
        )
        yield RecoveryResult(recovery.report.shard, True, description)


def _write_requests(directory: RunDirectory, survivor_names: dict[ForceRecovery, str]) -> None:
    requests = defaultdict(list)
    for recovery, name in survivor_names.items():
        requests[get_recovery_request_path(directory.get_database_path(name))].append(recovery)
    for path, recoveries in requests.items():
        try:
            replace_file(path, msgspec.msgpack.encode(recoveries))
        except OSError as error:
            raise ScenarioError(f"cannot write {path}: {error}") from error


def _has_taken_over(directory: RunDirectory, name: str, recovery: ForceRecovery) -> bool:
    with suppress(sqlite3.Error), closing(directory.open_database(name)) as database:
        term = store.read_shard_record(database, recovery.report.shard).configuration.term
        return get_term_epoch(term) > recovery.known_epoch
    return False
