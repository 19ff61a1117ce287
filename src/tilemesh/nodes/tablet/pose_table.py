"""What the scouts have reported of their poses."""

import numpy as np
from numpy.typing import NDArray

from tilemesh.nodes.feed_messages import PoseAck, PoseReport, PoseState
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.protocol.mission import TABLET_ID, MissionPlan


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
            return PoseAck(report.sequence, name in self.lost_s)
        self.lost_s.pop(name, None)
        if report.state is PoseState.EXACT:
            self._codes.pop(source, None)
        elif report.state is PoseState.LOST:
            self.lost_s[name] = now
        return PoseAck(report.sequence)

    def encode_uncertainties(self) -> bytes:
        """Return `SwarmStatus.tile_uncertainties`."""
        return bytes(np.maximum.reduce(list(self._codes.values()))) if self._codes else b""
