"""What the scouts have reported of their poses, directly and in their deltas.

A delta's radius holds only if the odometry drifts, which its writer may never find out. So the
radii of all deltas count until the scouts' summed evidence rules drift out, and again once any
scout has found drift. See journal/nodes/bugs/radius-hidden-until-drift-was-proven.md.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tilemesh.nodes.pose_messages import DRIFT_EVIDENCE_UNIT, PoseAck, PoseReport, PoseState
from tilemesh.nodes.tablet.store import SwarmStatus
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.protocol.pose_error import PoseError

_EXACT_THRESHOLD: Final = 2.0, 0.25
_DRIFT_THRESHOLD: Final = 4.0, 0.5
"""Of the summed evidence: a constant, and a part per scout for the bias that a building causes."""


class PoseTable:
    def __init__(self, plan: MissionPlan, stored_status: SwarmStatus | None) -> None:
        self._plan = plan
        self._codes: dict[int, NDArray[np.uint8]] = {}
        """By scout, each tile's uncertainty. Those from before a restart of either node are
        under `TABLET_ID`, and cannot be withdrawn."""
        self._evidence: dict[int, int] = {}
        self._is_swarm_drifting: bool | None = None
        self._has_only_stored_radii = False
        """The codes under `TABLET_ID` repeat `radius_codes`, so they are no report of drift."""
        if stored_status and stored_status.tile_radius_codes:
            uncertainties = stored_status.tile_uncertainties
            self._has_only_stored_radii = uncertainties == stored_status.tile_radius_codes
            self._is_swarm_drifting = None if uncertainties else False
        if stored_status and stored_status.tile_uncertainties:
            self._codes[TABLET_ID] = np.frombuffer(
                stored_status.tile_uncertainties, np.uint8
            ).copy()
        self.lost_s = dict(stored_status.lost_s) if stored_status else {}
        self.displaced_scouts = set(stored_status.displaced_scouts if stored_status else ())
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
        self._record_evidence(source, report.drift_evidence)
        if report.uncertainties:
            codes = self._codes.setdefault(source, np.zeros(tile_count, np.uint8))
            for tile, code in report.uncertainties:
                if tile < tile_count:
                    codes[tile] = max(codes[tile], code)
        if report.state is PoseState.RESTARTED:
            if (old_codes := self._codes.pop(source, None)) is not None:
                self._has_only_stored_radii = False
                self._codes[TABLET_ID] = np.maximum(
                    old_codes, self._codes.get(TABLET_ID, old_codes)
                )
            if source in self.displaced_scouts and name not in self.lost_s:
                return PoseAck(report.sequence)
            return PoseAck(report.sequence, name in self.lost_s)
        self.lost_s.pop(name, None)
        self.displaced_scouts.discard(source)
        if report.is_displaced:
            self.displaced_scouts.add(source)
        if report.state is PoseState.EXACT:
            self._codes.pop(source, None)
        elif report.state is PoseState.LOST:
            self.lost_s[name] = now
        return PoseAck(report.sequence, None, self._is_swarm_drifting)

    def _record_evidence(self, source: int, evidence: int) -> None:
        """Update the verdict, which stands until the sum changes its sign."""
        if evidence == 0 and source not in self._evidence:
            return
        self._evidence[source] = evidence
        total, count = DRIFT_EVIDENCE_UNIT * sum(self._evidence.values()), len(self._evidence)
        if total >= _DRIFT_THRESHOLD[0] + _DRIFT_THRESHOLD[1] * count:
            self._is_swarm_drifting = True
        elif -total >= _EXACT_THRESHOLD[0] + _EXACT_THRESHOLD[1] * count:
            self._is_swarm_drifting = False
        elif self._is_swarm_drifting != (total > 0):
            self._is_swarm_drifting = None

    def encode_uncertainties(self) -> bytes:
        """Return `SwarmStatus.tile_uncertainties`."""
        has_reports = len(self._codes) > self._has_only_stored_radii
        if self._is_swarm_drifting is False and not (has_reports or self.has_drifted_tiles):
            return b""
        if not (self._codes or any(self.radius_codes)):
            return b""
        radius_codes = np.array(self.radius_codes, np.uint8)
        return bytes(np.maximum.reduce([radius_codes, *self._codes.values()]))
