"""A scout's report to the tablet: whether it is lost, and how uncertain its writes were.

One scout needs minutes to rule out drift, so the tablet sums the evidence of all, and returns its
verdict. A scout has no disk, so after a restart the shared map must verify its pose. The tablet's
answer decides only where the map has no evidence.
"""

import itertools
import math
from typing import Final

import numpy as np
from scipy.special import logit

from tilemesh.localization.drift_estimator import PRIOR_DRIFT_PROBABILITY
from tilemesh.localization.localizer import EXACT_PROBABILITY, MIN_RESTART_FLOWN_S, Localizer
from tilemesh.model.field.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.pose_messages import DRIFT_EVIDENCE_UNIT, PoseAck, PoseReport, PoseState
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M, UNCERTAINTY_UNIT_M, PoseError

_INTERVAL_S: Final = 10.0
_CHANGE_INTERVAL_S: Final = 4.0
_REFRESH_INTERVAL_S: Final = 3.0
"""Per drone of the swarm. A tablet that has lost the evidence gets it back at this rate."""
_MAX_EVIDENCE: Final = 6.0
_UNDECIDED_EVIDENCE_STEP, _DECIDED_EVIDENCE_STEP = 0.4, 2.0
"""The changes of the evidence that are worth a report, before and after the tablet's verdict."""
_RESTART_TIMEOUT_S: Final = 13.0
"""Writes wait this long for the tablet's answer. A later answer still applies."""
_VERIFICATION_TIMEOUT_S: Final = 15.0
"""From the first read after a restart, for the map to verify or contradict the pose."""
_LAUNCH_RADIUS_M: Final = 2.0
_MAX_REPORT_TILE_COUNT: Final = 48
_ENTRY_BYTES: Final = 100


def _encode_uncertainty(uncertainty_m: float) -> int:
    if uncertainty_m > BASE_UNCERTAINTY_M:
        return min(math.ceil(uncertainty_m / UNCERTAINTY_UNIT_M), 255)
    return 0


def _encode_evidence(drift_probability: float) -> int:
    evidence = float(logit(drift_probability) - logit(PRIOR_DRIFT_PROBABILITY))
    return round(max(-_MAX_EVIDENCE, min(evidence, _MAX_EVIDENCE)) / DRIFT_EVIDENCE_UNIT)


class PoseReporter:
    """Repeats each fact until the tablet has acknowledged it."""

    def __init__(self, context: NodeContext, now: float) -> None:
        self._context = context
        self._uncertainties: dict[int, int] = {}
        self._state, self._is_drifting = PoseState.EXACT, False
        self._is_restarted = context.platform.flown_s > MIN_RESTART_FLOWN_S
        platform = context.platform
        self._is_at_launch = (
            self._is_restarted
            and not platform.get_flight_state().has_autopilot
            and math.dist(platform.get_position(), context.plan.entrance) < _LAUNCH_RADIUS_M
        )
        """It may only have started late, before there is any map to wait for."""
        self._was_lost: bool | None = None
        """The tablet's answer."""
        self._answer_deadline_s = self._verification_deadline_s = math.inf
        self._report = self._acknowledged_report = PoseReport(0, self._state, ())
        self._reported_s = now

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

    def record_read(self, now: float, tile: int, view: TileView) -> None:
        # Odometry that restarts reports the launch position too, but the entrance is mapped then.
        plan = self._context.plan
        offsets_m = np.subtract(plan.entrance, plan.grid.get_tile_origin(tile))
        has_entrance = ((offsets_m >= 0) & (offsets_m < plan.grid.tile_size_m)).all()
        is_late_start = self._is_at_launch and has_entrance and not view.codes.site_count
        deadline_s = now + _VERIFICATION_TIMEOUT_S * (not is_late_start)
        self._verification_deadline_s = min(self._verification_deadline_s, deadline_s)

    def handle_ack(self, ack: PoseAck) -> None:
        is_answer = ack.was_lost is not None or ack.sequence == self._report.sequence
        if self._is_restarted and is_answer:
            self._is_restarted, self._was_lost = False, ack.was_lost
        if ack.sequence == self._report.sequence:
            self._acknowledged_report = self._report
            if localizer := self._context.platform.localizer:
                localizer.is_swarm_drifting = ack.is_swarm_drifting
            for tile, code in self._report.uncertainties:
                if self._uncertainties.get(tile) == code:
                    del self._uncertainties[tile]

    def poll(self, now: float) -> None:
        self._answer_deadline_s = min(self._answer_deadline_s, now + _RESTART_TIMEOUT_S)
        if localizer := self._context.platform.localizer:
            self._update_drift(localizer)
            self._apply_answer(now, localizer)
        self._state = self._compute_state(now)
        is_displaced = localizer is not None and localizer.is_displaced
        is_unsent, is_unacknowledged = (
            (report.state, report.is_displaced) != (self._state, is_displaced)
            for report in (self._report, self._acknowledged_report)
        )
        has_changed = is_unsent or is_unacknowledged
        has_news = has_changed or self._state is PoseState.LOST or not self.is_drained
        interval_s = _CHANGE_INTERVAL_S if has_changed else _INTERVAL_S
        evidence = _encode_evidence(localizer.drift_probability) if localizer else 0
        has_news = has_news or is_displaced or self._is_evidence_due(now, evidence)
        if is_unsent or (has_news and now >= self._reported_s + interval_s):
            entry_count = _MAX_REPORT_TILE_COUNT if self._is_drifting else 0
            entries = tuple(itertools.islice(self._uncertainties.items(), entry_count))
            sequence = self._report.sequence + 1
            self._report = PoseReport(sequence, self._state, entries, is_displaced, evidence)
            self._reported_s = now
            self._context.send_message(now, TABLET_ID, self._report, TrafficClass.DELTA, key="pose")

    def _is_evidence_due(self, now: float, evidence: int) -> bool:
        context, localizer = self._context, self._context.platform.localizer
        if localizer is None:
            return False
        is_undecided = localizer.is_swarm_drifting is None
        step = _UNDECIDED_EVIDENCE_STEP if is_undecided else _DECIDED_EVIDENCE_STEP
        change = abs(evidence - self._acknowledged_report.drift_evidence) * DRIFT_EVIDENCE_UNIT
        period_s = _REFRESH_INTERVAL_S * context.plan.drone_count
        refresh_s = now - (now - _REFRESH_INTERVAL_S * context.node_id) % period_s
        return change >= step or (evidence != 0 and self._reported_s < refresh_s)

    def _update_drift(self, localizer: Localizer) -> None:
        """Uncertainties are held back until drift is shown, and dropped if it is ruled out."""
        if localizer.is_drift_assumed:
            self._is_drifting = True
        elif localizer.drift_probability < EXACT_PROBABILITY:
            self._is_drifting = False
            self._uncertainties.clear()

    def _apply_answer(self, now: float, localizer: Localizer) -> None:
        if localizer.is_verified:
            return
        if self._was_lost:
            localizer.mark_lost(now)
            self._was_lost = None
        is_refuted = localizer.is_lost or localizer.contradicts_map
        if self._was_lost is False and now >= self._verification_deadline_s and not is_refuted:
            localizer.mark_verified()

    def _compute_state(self, now: float) -> PoseState:
        localizer = self._context.platform.localizer
        if self._is_restarted:
            return PoseState.RESTARTED
        if localizer.is_lost if localizer else self._was_lost:
            return PoseState.LOST
        if self._context.platform.flown_s > MIN_RESTART_FLOWN_S and not (
            localizer and localizer.is_verified
        ):
            return PoseState.LOST if now >= self._verification_deadline_s else PoseState.RESTARTED
        return PoseState.DRIFTING if self._is_drifting else PoseState.EXACT
