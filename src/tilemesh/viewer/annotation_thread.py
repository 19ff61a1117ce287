"""Passes the annotations' file to the tablet node, whether or not the tablet has a page."""

import logging
import sqlite3
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Final, cast

from tilemesh.nodes.tablet.node import Tablet
from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.protocol.hardware import Node
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.marker_exchange import exchange_writes, open_annotations

_INTERVAL_S: Final = 0.25
_logger = logging.getLogger(__name__)


class AnnotationThread:
    """Exchanges the registers, and applies the priority region and the approved recoveries."""

    def __init__(
        self,
        directory: Path,
        node_state: OperatorState | None,
        set_priority_tiles: Callable[[Sequence[int], bool], None],
        approve_recoveries: Callable[[Sequence[int]], None],
    ) -> None:
        self._annotations = (
            open_annotations(directory, node_state) if node_state else AnnotationStore(directory)
        )
        self._node_state = node_state
        self._set_priority_tiles, self._approve_recoveries = set_priority_tiles, approve_recoveries
        self._priority_record: object = None
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._run_exchanges, name="markers", daemon=True)
        self._thread.start()

    def stop(self, has_mission_ended: bool = False) -> None:
        self._is_stopping.set()
        self._thread.join()

    def _run_exchanges(self) -> None:
        while not self._is_stopping.is_set():
            self._exchange_writes()
            self._apply_annotations()
            self._is_stopping.wait(_INTERVAL_S)
        self._exchange_writes()

    def _exchange_writes(self) -> None:
        if self._node_state:
            exchange_writes(self._annotations, self._node_state)

    def _apply_annotations(self) -> None:
        try:
            self._approve_recoveries(self._annotations.read_recovery_ids())
            record = self._annotations.read_priority_record()
        except sqlite3.Error as error:
            _logger.warning("cannot read the priority region and the recoveries: %s", error)
            return
        if record != self._priority_record:
            self._priority_record = record
            record = record or {}
            self._set_priority_tiles(record.get("tiles", []), record.get("verifies_floor", False))


def start_annotation_thread(
    node: Node, directory: Path, get_time: Callable[[], float]
) -> Callable[[bool], None]:
    """The `TabletHook` of a tablet without a page, which still stores markers and directs."""
    tablet = cast(Tablet, node)
    return AnnotationThread(
        directory, tablet.operator_state, tablet.set_priority_tiles, tablet.approve_recoveries
    ).stop
