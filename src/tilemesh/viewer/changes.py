"""The changes of the building at any mission time, from the tablet's history of views."""

import bisect
import math
import threading
from collections import defaultdict
from typing import Final

from tilemesh.model.field.views import TileView
from tilemesh.model.scene_model import SceneModel
from tilemesh.nodes.tablet.cell_history import CellHistory
from tilemesh.nodes.tablet.changes import Change, find_changes
from tilemesh.nodes.tablet.store import StoredView, SwarmStatus
from tilemesh.protocol.geometry import CELL_OCCUPIED, CELL_UNKNOWN
from tilemesh.viewer.archive import MapArchive, Snapshot

__all__ = ["Change", "ChangeLog"]

_MAX_UNKNOWN_SHARE: Final = 0.15
"""As much as an observation time may leave out of a tile's surface."""
_BLANK_STATE: Final = -math.inf, CellHistory.create_blank()


class _TileHistory:
    def __init__(self) -> None:
        self.version = 0
        self.view: TileView | None = None
        self.states = [_BLANK_STATE]
        """Each with the arrival of its view."""

    def find_state(self, at_s: float) -> CellHistory:
        return self.states[bisect.bisect(self.states, at_s, key=lambda state: state[0]) - 1][1]


class ChangeLog:
    """Thread-safe."""

    def __init__(self, archive: MapArchive) -> None:
        self._archive, self._model = archive, SceneModel()
        self._lock = threading.Lock()
        self._sequence = 0
        self._histories = defaultdict[int, _TileHistory](_TileHistory)
        self._cached: tuple[object, object, dict[float, list[Change]]] = None, None, {}

    def list_changes(self, snapshot: Snapshot, since_s: float = 0.0) -> list[Change]:
        """Return the changes from `since_s` on in the map of `snapshot`, the latest first."""
        status = snapshot.status or SwarmStatus(0, [], [], [])
        inputs = status.tile_uncertainties, status.changed_cells
        with self._lock:
            if self._cached[0] is not snapshot.views or self._cached[1] != inputs:
                for view in self._archive.list_views(self._sequence):
                    self._record_view(view)
                self._cached = snapshot.views, inputs, {}
            if since_s not in (changes := self._cached[2]):
                changes[since_s] = self._find_changes(snapshot.t, status, since_s)
            return changes[since_s]

    def list_mapped_tiles(self, at_s: float, later_s: float) -> set[int]:
        """Return the tiles that had surface at `at_s`, and few unknown cells that have it later.

        It covers the views that `list_changes` has read.
        """

        def is_mapped(history: _TileHistory) -> bool:
            cells, later_cells = (history.find_state(t).cells for t in (at_s, later_s))
            was_unknown = cells[later_cells == CELL_OCCUPIED] == CELL_UNKNOWN
            is_known = was_unknown.sum() <= _MAX_UNKNOWN_SHARE * was_unknown.size
            return bool(is_known and (cells == CELL_OCCUPIED).any())

        with self._lock:
            return {tile for tile, history in self._histories.items() if is_mapped(history)}

    def _record_view(self, view: StoredView) -> None:
        self._sequence = view.sequence
        history = self._histories[view.tile]
        if view.version >= history.version:
            decoded = self._model.decode_geometry(view.data, view.quality)
            if view.version > history.version:
                state = history.states[-1][1].add_view(view.t, decoded, history.view)
                history.states.append((view.t, state))
            history.version, history.view = view.version, decoded

    def _find_changes(self, at_s: float, status: SwarmStatus, since_s: float) -> list[Change]:
        states = {tile: history.find_state(at_s) for tile, history in self._histories.items()}
        for tile in status.changed_cells.keys() & states.keys():
            states[tile] = states[tile].restore_changes(status.changed_cells[tile])
        changes = find_changes(self._archive.layout, states, status.tile_uncertainties, since_s)
        return sorted((change for change, _ in changes), key=lambda change: -change.t)
