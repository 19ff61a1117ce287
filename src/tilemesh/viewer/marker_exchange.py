"""Moves the operator's writes between the tablet node and the annotations' file."""

import logging
import sqlite3
from pathlib import Path

from tilemesh.nodes.tablet.operator_state import OperatorState
from tilemesh.viewer.annotations import AnnotationStore
from tilemesh.viewer.marker_numbers import TabletSlot
from tilemesh.viewer.sortie_coverage import SortieSchedule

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
