"""Moves marker records between the tablet node and the annotations' file."""

import logging
import sqlite3
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Final, cast

from tilemesh.nodes.tablet.marker_backup import MarkerBackup
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.protocol.hardware import Node
from tilemesh.viewer.annotations import AnnotationStore

_INTERVAL_S: Final = 0.25
_logger = logging.getLogger(__name__)


class MarkerExchange:
    def __init__(self, annotations: AnnotationStore, backup: MarkerBackup) -> None:
        self._annotations, self._backup = annotations, backup
        self._reserved_s = self._synced_s = 0.0
        self._is_booting = True

    def exchange_records(self) -> None:
        backup = self._backup
        try:
            backup.stored_records = self._annotations.read_records()
            if (reserved_s := backup.reserved_s) != self._reserved_s:
                self._annotations.reserve_numbers(reserved_s, is_boot=self._is_booting)
                self._reserved_s = reserved_s
            self._is_booting = False
            records, copied_records = backup.state
            self._annotations.merge_records(records.values(), copied_records)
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
