"""Moves the operator's writes between the tablet node and the annotations' file."""

import logging
import sqlite3
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Final, cast

from tilemesh.nodes.tablet.node import Tablet
from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.protocol.hardware import Node
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.marker_numbers import TabletSlot
from tilemesh.viewer.sortie_coverage import SortieSchedule

_INTERVAL_S: Final = 0.25
_logger = logging.getLogger(__name__)


def open_annotations(directory: Path, node_state: OperatorState) -> AnnotationStore:
    sortie = node_state.sortie
    schedule = SortieSchedule(
        sortie.number, sortie.earlier_numbers, node_state.closing_s, sortie.start_s
    )
    tablet = TabletSlot(node_state.tablet_number, node_state.tablet_count)
    return AnnotationStore(directory, node_state.mission_id, node_state.boot_id, schedule, tablet)


def exchange_writes(annotations: AnnotationStore, node_state: OperatorState) -> None:
    writes, saved_ids, read_at = node_state.client.state
    try:
        node_state.stored_writes = annotations.merge_writes(writes.values(), saved_ids, read_at)
    except sqlite3.Error as error:
        _logger.warning("cannot store the markers' copies: %s", error)


def start_marker_exchange(
    node: Node, directory: Path, get_time: Callable[[], float]
) -> Callable[[bool], None]:
    """The `TabletHook` of a tablet without a page, which must still store returning markers."""
    node_state, is_stopping = cast(Tablet, node).operator_state, threading.Event()
    annotations = open_annotations(directory, node_state)

    def run_exchanges() -> None:
        while not is_stopping.wait(_INTERVAL_S):
            exchange_writes(annotations, node_state)
        exchange_writes(annotations, node_state)

    def stop_exchanges(has_mission_ended: bool) -> None:
        is_stopping.set()
        thread.join()

    thread = threading.Thread(target=run_exchanges, name="markers", daemon=True)
    thread.start()
    return stop_exchanges
