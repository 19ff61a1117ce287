"""Moves marker records between the tablet node and the annotations' file."""

import logging
import math
import sqlite3
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final, cast

from tilemesh.nodes.tablet.marker_backup import BackupState, MarkerBackup
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.protocol.hardware import Node
from tilemesh.viewer.annotations import AnnotationStore

_INTERVAL_S: Final = 0.25
_MIN_PAUSE_S: Final = 5.0
"""Wall time without a tick of the node. A skip of the mission time without that is a correction."""
_logger = logging.getLogger(__name__)


def _read_wall_time() -> float:
    """Return a monotonic time that includes the system's suspends."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class MarkerExchange:
    def __init__(self, annotations: AnnotationStore, backup: MarkerBackup) -> None:
        self._annotations, self._backup = annotations, backup
        self._reserved_s = self._synced_s = 0.0
        self._is_booting = True
        self._state: BackupState | None = None
        self._tick_wall_s = -math.inf

    def exchange_records(self) -> None:
        # The node begins a resync before it publishes a state, so they are read in reverse order.
        backup, wall_s = self._backup, _read_wall_time()
        state, reserved_s = backup.state, backup.reserved_s
        try:
            backup.stored_records = self._annotations.read_records()
            if _read_wall_time() - self._tick_wall_s > _MIN_PAUSE_S:
                self._annotations.record_pause()
            if state is not self._state:
                self._state, self._tick_wall_s = state, wall_s
            if reserved_s != self._reserved_s:
                self._annotations.reserve_numbers(reserved_s, is_boot=self._is_booting)
                self._reserved_s = reserved_s
            self._is_booting = False
            received_records = backup.received_records
            records = *state.records.values(), *received_records
            self._annotations.merge_records(records, state.copied_records)
            backup.merged_records = received_records
            if backup.synced_s == self._reserved_s != self._synced_s:
                self._annotations.end_resync()
                self._synced_s = self._reserved_s
        except sqlite3.Error as error:
            _logger.warning("cannot store the markers' copies: %s", error)


def start_marker_exchange(
    node: Node, directory: Path, get_time: Callable[[], float]
) -> Callable[[bool], None]:
    """The `TabletHook` of a tablet without a page, which must still store returning markers."""
    backup, is_stopping = cast(Tablet, node).marker_backup, threading.Event()
    exchange = MarkerExchange(AnnotationStore(directory, backup.mission_id), backup)

    def run_exchanges() -> None:
        while not is_stopping.wait(_INTERVAL_S):
            exchange.exchange_records()
        exchange.exchange_records()

    def stop_exchanges(has_mission_ended: bool) -> None:
        is_stopping.set()
        thread.join()

    thread = threading.Thread(target=run_exchanges, name="markers", daemon=True)
    thread.start()
    return stop_exchanges
