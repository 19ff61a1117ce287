"""Keeps the cells of each announced change in the replicated registers, since no shard has them.

A tile's register holds each cell's latest change, and its siblings merge by that rule.

Tablets in contact find the same changes, and so each has a copy. They then write slowly, since the
registers precede the map's corrections on the air, and every write reaches all holders and tablets.
"""

import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Mapping
from contextlib import suppress
from typing import Final

import msgspec

from tilemesh.model.field.views import TileView
from tilemesh.nodes.tablet.cell_history import CellHistory
from tilemesh.nodes.tablet.changes import find_changes
from tilemesh.nodes.tablet.store import CellChange, ChangedCell, MapLayout
from tilemesh.replication.registers.writes import Namespace, Registers, Writer

_TILE_BYTES: Final = 4
_SHARED_BYTES_PER_S: Final = 150.0
_SCAN_INTERVAL_S: Final = 1.0


class ChangeBackup:
    def __init__(self, layout: MapLayout) -> None:
        self._layout = layout
        self._histories = defaultdict[int, CellHistory](CellHistory.create_blank)
        self._views: dict[int, TileView] = {}
        self._pending_counts = Counter[int]()
        """By tile, the cells that have changed since the last search around it."""
        self.changed_cells: dict[int, list[ChangedCell]] = {}
        """By tile. Replaced, never modified."""
        self._merged_ids: set[bytes] = set()
        self._stored_cells: dict[int, list[ChangedCell]] = {}
        """By tile, the cells that its register holds."""
        self._write_at = -math.inf

    def has_history(self, tile: int) -> bool:
        return tile in self._histories

    def record_view(self, t: float, tile: int, view: TileView) -> None:
        history = self._histories[tile]
        self._histories[tile] = new_history = history.add_view(t, view, self._views.get(tile))
        self._views[tile] = view
        is_new = new_history.mark_changed_cells() & ~history.mark_changed_cells()
        if count := int(is_new.sum()):
            self._pending_counts[tile] += count

    def poll(self, uncertainty_codes: bytes) -> None:
        """Search around one tile, which bounds the time of a call on any grid.

        Only areas that reach that tile count. Others may lie at the border of the search, where
        one face of a slab looks like all of it.
        """
        for tile, _ in self._pending_counts.most_common(1):
            del self._pending_counts[tile]
            histories = {n: self._histories[n] for n in self._list_nearby_tiles(tile)}
            tile_cells = defaultdict(list)
            for _, cells in find_changes(self._layout, histories, uncertainty_codes):
                if any(changed_tile == tile for changed_tile, _ in cells):
                    for changed_tile, cell in cells:
                        tile_cells[changed_tile].append(cell)
            self.add_cells(tile_cells)

    def read_registers(self, registers: Registers) -> None:
        for write_id in sorted(registers.writes.keys() - self._merged_ids):
            self._merged_ids.add(write_id)
            write = registers.writes[write_id]
            tile = int.from_bytes(write.key[1:])
            if write.key[0] == Namespace.CHANGED_CELLS and tile < self._layout.grid.tile_count:
                with suppress(zlib.error, msgspec.DecodeError):
                    data = zlib.decompress(write.value)
                    cells = msgspec.msgpack.decode(data, type=list[ChangedCell])
                    self._stored_cells[tile] = _merge_cells(cells, self._stored_cells.get(tile, []))
                    self.add_cells({tile: cells})

    def write_registers(self, registers: Registers, writer: Writer) -> None:
        """Call `read_registers` first, since a write supersedes the tile's siblings."""
        for tile, cells in self.changed_cells.items():
            if cells != self._stored_cells.get(tile):
                self._write_register(tile, registers, writer)

    def write_next_register(self, now: float, registers: Registers, writer: Writer) -> None:
        """As `write_registers`, at a low rate, and only if more than the cells' times differs."""
        if now < self._write_at:
            return
        self._write_at = now + _SCAN_INTERVAL_S
        counts = {
            tile: len(_list_changes(cells) - _list_changes(self._stored_cells.get(tile, [])))
            for tile, cells in self.changed_cells.items()
        }
        if any(counts.values()):
            size_bytes = self._write_register(
                max(counts, key=counts.__getitem__), registers, writer
            )
            self._write_at = now + size_bytes / _SHARED_BYTES_PER_S

    def add_cells(self, tile_cells: Mapping[int, list[ChangedCell]]) -> None:
        for tile, cells in tile_cells.items():
            held_cells = self.changed_cells.get(tile, [])
            if (merged_cells := _merge_cells(cells, held_cells)) != held_cells:
                self.changed_cells = self.changed_cells | {tile: merged_cells}

    def _write_register(self, tile: int, registers: Registers, writer: Writer) -> int:
        """Return the size of the value."""
        self._stored_cells[tile] = cells = self.changed_cells[tile]
        value = zlib.compress(msgspec.msgpack.encode(cells))
        key = Namespace.CHANGED_CELLS.create_key(tile.to_bytes(_TILE_BYTES))
        writer.write_value(registers, key, value)
        return len(value)

    def _list_nearby_tiles(self, tile: int) -> list[int]:
        grid = self._layout.grid
        ranges = (
            range(max(index - 1, 0), min(index + 2, size))
            for index, size in zip(grid.get_tile_index(tile), grid.shape, strict=True)
        )
        tiles = itertools.starmap(grid.get_tile_id, itertools.product(*ranges))
        return list(filter(self.has_history, tiles))


def _list_changes(cells: list[ChangedCell]) -> set[tuple[int, CellChange]]:
    return {(cell.cell_index, cell.change) for cell in cells}


def _merge_cells(first: list[ChangedCell], second: list[ChangedCell]) -> list[ChangedCell]:
    ordered_cells = sorted((*first, *second), key=lambda cell: (cell.t, cell.change))
    return sorted({cell.cell_index: cell for cell in ordered_cells}.values())
