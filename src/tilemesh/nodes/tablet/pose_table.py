"""The error radius of each tile: the largest that any of its writers has stated."""

from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.protocol.mission import MissionPlan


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

    def encode_uncertainties(self) -> bytes:
        """Return `SwarmStatus.tile_uncertainties`."""
        return bytes(self._radius_codes) if any(self._radius_codes) else b""
