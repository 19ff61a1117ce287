"""A scout's report to the tablet: whether it is lost, and how uncertain its writes were.

A scout whose odometry does not drift sends nothing. A scout has no disk, so after a restart it asks
the tablet whether it was lost.
"""

import itertools
import math
from typing import Final

from tilemesh.localization.localizer import EXACT_PROBABILITY, Localizer
from tilemesh.nodes.feed_messages import (
    BASE_UNCERTAINTY_M,
    UNCERTAINTY_UNIT_M,
    PoseAck,
    PoseReport,
    PoseState,
)
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.pose_error import PoseError

_INTERVAL_S: Final = 10.0
_CHANGE_INTERVAL_S: Final = 4.0
_MIN_RESTART_FLOWN_S: Final = 5.0
"""A boot this long after the launch is a restart."""
_RESTART_TIMEOUT_S: Final = 13.0
"""Writes wait this long for the tablet's answer. A later answer still applies."""
_MAX_REPORT_TILE_COUNT: Final = 48
_ENTRY_BYTES: Final = 100


def _encode_uncertainty(uncertainty_m: float) -> int:
    if uncertainty_m > BASE_UNCERTAINTY_M:
        return min(math.ceil(uncertainty_m / UNCERTAINTY_UNIT_M), 255)
    return 0


class PoseReporter:
    """Repeats each fact until the tablet has acknowledged it."""

    def __init__(self, context: NodeContext, now: float) -> None:
        self._context = context
        self._uncertainties: dict[int, int] = {}
        self._state, self._is_drifting = PoseState.EXACT, False
        self._is_restarted = context.platform.flown_s > _MIN_RESTART_FLOWN_S
        self._was_lost, self._answer_deadline_s = False, math.inf
        self._report = self._acknowledged_report = PoseReport(0, self._state, ())
        self._reported_s = -math.inf if self._is_restarted else now

    @property
    def nbytes(self) -> int:
        return _ENTRY_BYTES * (len(self._uncertainties) + _MAX_REPORT_TILE_COUNT)

    @property
    def is_drained(self) -> bool:
        """Nothing can be reported without a path to the tablet, which may be gone for good."""
        has_news = self._is_drifting and self._uncertainties
        return not has_news or self._context.mesh.get_uplink() is None

    def allows_writes(self, now: float) -> bool:
        return not self._is_restarted or now >= self._answer_deadline_s

    def create_pose_error(self, uncertainty_m: float) -> PoseError:
        """Return what a delta carries, so that its radius outlasts this scout and the tablet."""
        code = _encode_uncertainty(uncertainty_m)
        return PoseError(code, self._is_drifting and code > 0)

    def record_write(self, tile: int, uncertainty_m: float) -> None:
        if code := _encode_uncertainty(uncertainty_m):
            self._uncertainties[tile] = max(code, self._uncertainties.get(tile, 0))

    def handle_ack(self, ack: PoseAck) -> None:
        if self._is_restarted and ack.was_lost is not None:
            self._is_restarted, self._was_lost = False, ack.was_lost
        if ack.sequence == self._report.sequence:
            self._acknowledged_report = self._report
            for tile, code in self._report.uncertainties:
                if self._uncertainties.get(tile) == code:
                    del self._uncertainties[tile]

    def poll(self, now: float) -> None:
        self._answer_deadline_s = min(self._answer_deadline_s, now + _RESTART_TIMEOUT_S)
        if localizer := self._context.platform.localizer:
            self._update_drift(localizer)
            if self._was_lost:
                localizer.mark_lost(now)
                self._was_lost = False
        self._state = self._compute_state()
        has_changed = {self._report.state, self._acknowledged_report.state} != {self._state}
        has_news = has_changed or self._state is PoseState.LOST or not self.is_drained
        interval_s = _CHANGE_INTERVAL_S if has_changed else _INTERVAL_S
        if has_news and now >= self._reported_s + interval_s:
            entry_count = _MAX_REPORT_TILE_COUNT if self._is_drifting else 0
            entries = tuple(itertools.islice(self._uncertainties.items(), entry_count))
            self._report = PoseReport(self._report.sequence + 1, self._state, entries)
            self._reported_s = now
            self._context.send_message(now, TABLET_ID, self._report, TrafficClass.DELTA, key="pose")

    def _update_drift(self, localizer: Localizer) -> None:
        """Uncertainties are held back until drift is shown, and dropped if it is ruled out."""
        if localizer.is_drift_assumed:
            self._is_drifting = True
        elif localizer.drift_probability < EXACT_PROBABILITY:
            self._is_drifting = False
            self._uncertainties.clear()

    def _compute_state(self) -> PoseState:
        localizer = self._context.platform.localizer
        if self._is_restarted:
            return PoseState.RESTARTED
        if self._was_lost or (localizer and localizer.is_lost):
            return PoseState.LOST
        return PoseState.DRIFTING if self._is_drifting else PoseState.EXACT
