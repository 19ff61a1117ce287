"""What the scouts have reported of their poses, directly and in their deltas.

A delta's radius holds only if the odometry drifts, which its writer may never find out. So the
radii of all deltas count once any scout has found drift.
"""

import numpy as np
from numpy.typing import NDArray

from tilemesh.nodes.feed_messages import PoseAck, PoseReport, PoseState
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.pose_error import PoseError


class PoseTable:
    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        self._plan = plan
        self._codes: dict[int, NDArray[np.uint8]] = {}
        """By scout, each tile's uncertainty. Those from before a restart of either node are
        under `TABLET_ID`, and cannot be withdrawn."""
        if stored_status and stored_status.tile_uncertainties:
            self._codes[TABLET_ID] = np.frombuffer(
                stored_status.tile_uncertainties, np.uint8
            ).copy()
        self.lost_s = dict(stored_status.lost_s) if stored_status else {}
        self._displaced_scouts: set[int] = set()
        self.radius_codes = bytearray(plan.grid.tile_count)
        """By tile, `PoseError.radius_code` of its state."""
        if stored_status and stored_status.tile_radius_codes:
            self.radius_codes[:] = stored_status.tile_radius_codes
        self.has_drifted_tiles = bool(stored_status and stored_status.has_drifted_tiles)

    def record_pose_error(self, tile: int, error: PoseError) -> bool:
        """Return whether `error` changes the table."""
        known_error = PoseError(self.radius_codes[tile], self.has_drifted_tiles)
        self.radius_codes[tile], self.has_drifted_tiles = merged = known_error.merge_error(error)
        return merged != known_error

    def record_report(self, now: float, source: int, report: PoseReport) -> PoseAck:
        """Return the reply, which must not be sent before the status is on disk."""
        name, tile_count = self._plan.get_node_name(source), self._plan.grid.tile_count
        if report.uncertainties:
            codes = self._codes.setdefault(source, np.zeros(tile_count, np.uint8))
            for tile, code in report.uncertainties:
                if tile < tile_count:
                    codes[tile] = max(codes[tile], code)
        if report.state is PoseState.RESTARTED:
            if (old_codes := self._codes.pop(source, None)) is not None:
                self._codes[TABLET_ID] = np.maximum(
                    old_codes, self._codes.get(TABLET_ID, old_codes)
                )
            if source in self._displaced_scouts and name not in self.lost_s:
                return PoseAck(report.sequence)
            return PoseAck(report.sequence, name in self.lost_s)
        self.lost_s.pop(name, None)
        self._displaced_scouts.discard(source)
        if report.is_displaced:
            self._displaced_scouts.add(source)
        if report.state is PoseState.EXACT:
            self._codes.pop(source, None)
        elif report.state is PoseState.LOST:
            self.lost_s[name] = now
        return PoseAck(report.sequence)

    def encode_uncertainties(self) -> bytes:
        """Return `SwarmStatus.tile_uncertainties`."""
        if not (self._codes or self.has_drifted_tiles):
            return b""
        radius_codes = np.array(self.radius_codes, np.uint8)
        return bytes(np.maximum.reduce([radius_codes, *self._codes.values()]))
