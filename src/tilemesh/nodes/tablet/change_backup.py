"""Keeps the cells of each announced change on the markers' holders, since no shard has them.

A tile's record keeps each cell's latest change. Its version grows with every addition, so that
copies merge like markers.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from tilemesh.nodes.tablet.changes import CellHistory, find_changes
from tilemesh.nodes.tablet.store import CellChange, ChangedCell, MapLayout
from tilemesh.protocol.marker_messages import CHANGE_KEY_PREFIX, MarkerRecord

_TILE_BYTES: Final = 4
_MAX_VERSION: Final = 2**32 - 1


class ChangeBackup:
    def __init__(self, layout: MapLayout) -> None:
        self._layout = layout
        self._histories = defaultdict[int, CellHistory](CellHistory.create_blank)
        self._pending_counts = Counter[int]()
        """By tile, the cells that have changed since the last search around it."""
        self.changed_cells: dict[int, list[ChangedCell]] = {}
        """By tile. Replaced, never modified."""
        self.records: dict[bytes, MarkerRecord] = {}
        """The same content, by key."""

    def has_history(self, tile: int) -> bool:
        return tile in self._histories

    def record_cells(self, t: float, tile: int, cells: NDArray[np.uint8]) -> None:
        history = self._histories[tile]
        self._histories[tile] = new_history = history.add_cells(t, cells)
        is_new = new_history.mark_changed_cells() & ~history.mark_changed_cells()
        if count := int(is_new.sum()):
            self._pending_counts[tile] += count

    def poll(self, uncertainty_codes: bytes) -> None:
        """Search around one tile, which bounds the time of a call on any grid."""
        for tile, _ in self._pending_counts.most_common(1):
            del self._pending_counts[tile]
            histories = {n: self._histories[n] for n in self._list_nearby_tiles(tile)}
            tile_cells = defaultdict(list)
            for _, cells in find_changes(self._layout, histories, uncertainty_codes):
                for changed_tile, cell in cells:
                    tile_cells[changed_tile].append(cell)
            self.add_cells(tile_cells)

    def merge_records(self, records: Iterable[MarkerRecord]) -> None:
        for record in records:
            tile = int.from_bytes(record.key.removeprefix(CHANGE_KEY_PREFIX))
            if record != self.records.get(record.key) and tile < self._layout.grid.tile_count:
                with suppress(msgspec.DecodeError):
                    cells = msgspec.msgpack.decode(record.data, type=list[ChangedCell])
                    self.add_cells({tile: cells})

    def add_cells(self, tile_cells: Mapping[int, list[ChangedCell]]) -> None:
        for tile, cells in tile_cells.items():
            held_cells = self.changed_cells.get(tile, [])
            ranked_cells = sorted((*cells, *held_cells), key=_rank_cell)
            merged_cells = sorted({cell.cell_index: cell for cell in ranked_cells}.values())
            if merged_cells != held_cells:
                self.changed_cells = self.changed_cells | {tile: merged_cells}
                key = CHANGE_KEY_PREFIX + tile.to_bytes(_TILE_BYTES)
                version = min(sum(map(_rank_cell, merged_cells)), _MAX_VERSION)
                self.records[key] = MarkerRecord(key, version, msgspec.msgpack.encode(merged_cells))

    def _list_nearby_tiles(self, tile: int) -> list[int]:
        grid = self._layout.grid
        ranges = (
            range(max(index - 1, 0), min(index + 2, size))
            for index, size in zip(grid.get_tile_index(tile), grid.shape, strict=True)
        )
        tiles = itertools.starmap(grid.get_tile_id, itertools.product(*ranges))
        return list(filter(self.has_history, tiles))


def _rank_cell(cell: ChangedCell) -> int:
    return 1 + round(10 * cell.t) * len(CellChange) + cell.change
