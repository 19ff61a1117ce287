"""The error radius of each tile: the largest that any of its writers has stated."""

import sqlite3
from collections.abc import Iterable
from contextlib import suppress

from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.checkpoint.store import CheckpointFile


class PoseTable:
    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        stored_codes = stored_status and stored_status.tile_uncertainties
        self._radius_codes = bytearray(stored_codes or plan.grid.tile_count)

    def record_radius(self, tile: int, radius_code: int) -> bool:
        """Return whether `radius_code` changes the table."""
        is_larger = radius_code > self._radius_codes[tile]
        if is_larger:
            self._radius_codes[tile] = radius_code
        return is_larger

    def load_radii(self, checkpoint: CheckpointFile, tiles: Iterable[int]) -> None:
        """The views of a checkpoint are stored without a status, and the feed skips them."""
        for tile in tiles:
            with suppress(sqlite3.Error):
                if (start := checkpoint.read_tile(tile)) and (state := start.load_state()):
                    self.record_radius(tile, state.pose_error.radius_code)

    def encode_uncertainties(self) -> bytes:
        """Return `SwarmStatus.tile_uncertainties`."""
        return bytes(self._radius_codes) if any(self._radius_codes) else b""
