"""A drone's search for people, and the alerts that take its reports straight to each tablet.

An alert needs no shard, so it arrives before a floor has a leader. A scout also writes its reports
to their tiles; see `scout.finding_writer`.
"""

import math
from dataclasses import dataclass
from typing import Final

from tilemesh.model.field.cell_sets import CellSet
from tilemesh.model.findings.detector import PersonDetector
from tilemesh.model.findings.reports import PersonReport
from tilemesh.nodes.alert_messages import MAX_ALERT_REPORT_COUNT, AlertReceipt, PersonAlert
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import SensorFrame, TrafficClass
from tilemesh.protocol.pose_error import PoseState

_TICK_S: Final = 0.5
_TIMEOUT_S: Final = 3.0
_MAX_TIMEOUT_S: Final = 24.0
_MAX_REPORT_COUNT: Final = 48
"""Beyond this, an absent tablet gets the oldest ones only from the map."""
_REPORT_BYTES: Final = 350
_TABLET_BYTES: Final = 200
_FIXED_BYTES: Final = 10_000
"""Once a frame has been searched: the search's objects, and the free lists that it fills."""


@dataclass(slots=True)
class _Delivery:
    next_serial: int
    """The tablet has stored all reports before this one."""
    send_at: float = -math.inf
    timeout_s: float = _TIMEOUT_S


class PersonSearch:
    def __init__(self, context: NodeContext) -> None:
        self._context, plan = context, context.plan
        drone = plan.get_drone_number(context.node_id)
        self._detector = PersonDetector(plan.grid, drone, context.platform.charge_operations)
        self._reports: list[PersonReport] = []
        self._first_serial = context.platform.boot_id // 2
        """That of `_reports[0]`. No receipt for an earlier boot matches it."""
        self._deliveries: dict[int, _Delivery] = {}
        self._shift_count = self._fixed_bytes = self._task_id = 0
        self.deadline_s = math.inf

    @property
    def nbytes(self) -> int:
        table_bytes = _REPORT_BYTES * len(self._reports) + _TABLET_BYTES * len(self._deliveries)
        return self._fixed_bytes + self._detector.nbytes + table_bytes

    @property
    def is_drained(self) -> bool:
        """Neither a tablet without a route nor the verification of the pose is awaited."""
        has_tracks = self._detector.has_unjudged_tracks and self._is_verified
        return not (has_tracks or self._list_due_tablets())

    @property
    def _is_verified(self) -> bool:
        return self._context.platform.pose_state is PoseState.VERIFIED

    def add_frame(self, now: float, frame: SensorFrame) -> dict[int, CellSet]:
        """Return the cells that `frame` has searched, by tile; none while the pose is in doubt."""
        if (frame.thermal is None and frame.detections is None) or not self._check_pose():
            return {}
        searched_cells, self._fixed_bytes = self._detector.add_frame(now, frame), _FIXED_BYTES
        if self._detector.has_unjudged_tracks:
            self.deadline_s = min(self.deadline_s, now + _TICK_S)
        return searched_cells if self._is_verified else {}

    def record_task(self, task_id: int) -> None:
        """The operator has sent this drone to look. The tablet repeats a task until it ends."""
        if task_id != self._task_id:
            self._task_id = task_id
            self._detector.forget_reports()

    def handle_receipt(self, tablet_id: int, receipt: AlertReceipt) -> None:
        delivery, end = self._deliveries.get(tablet_id), self._first_serial + len(self._reports)
        if delivery and delivery.next_serial < receipt.next_serial <= end:
            self._deliveries[tablet_id] = _Delivery(receipt.next_serial)

    def poll(self, now: float) -> list[PersonReport]:
        """Send the alerts that are due, and return the new reports."""
        if now < self.deadline_s:
            return []
        localizer = self._context.platform.localizer
        assert localizer
        is_due = self._check_pose() and self._is_verified  # Otherwise the tracks wait.
        reports = list(self._detector.pop_reports(now, localizer.uncertainty_m)) if is_due else []
        self._reports += reports
        for tablet_id in self._context.plan.tablet_ids if reports else ():
            delivery = self._deliveries.setdefault(tablet_id, _Delivery(self._first_serial))
            delivery.send_at, delivery.timeout_s = now, _TIMEOUT_S
        self._drop_reports()
        for tablet_id in self._list_due_tablets():
            self._send_alert(now, tablet_id, self._deliveries[tablet_id])
        has_work = self._reports or self._detector.has_unjudged_tracks
        self.deadline_s = now + _TICK_S if has_work else math.inf
        return reports

    def _check_pose(self) -> bool:
        """Return whether the pose may be right. The tracks go once it has proved wrong."""
        localizer = self._context.platform.localizer
        if localizer is None:
            return False
        if localizer.is_lost or localizer.shift_count != self._shift_count:
            self._detector.clear_tracks()
            self._shift_count = localizer.shift_count
        return not localizer.is_lost

    def _drop_reports(self) -> None:
        """Keep those that some tablet lacks."""
        end = self._first_serial + len(self._reports)
        first = min((item.next_serial for item in self._deliveries.values()), default=end)
        self._first_serial = max(first, end - _MAX_REPORT_COUNT, self._first_serial)
        self._reports = self._reports[len(self._reports) - (end - self._first_serial) :]

    def _list_due_tablets(self) -> list[int]:
        end, mesh = self._first_serial + len(self._reports), self._context.mesh
        return [
            tablet_id
            for tablet_id, delivery in self._deliveries.items()
            if delivery.next_serial < end and mesh.estimate_cost(tablet_id) < math.inf
        ]

    def _send_alert(self, now: float, tablet_id: int, delivery: _Delivery) -> None:
        if now < delivery.send_at:
            return
        index = max(delivery.next_serial - self._first_serial, 0)
        reports = tuple(self._reports[index : index + MAX_ALERT_REPORT_COUNT])
        alert = PersonAlert(self._first_serial + index + len(reports), reports)
        if self._context.send_message(
            now, tablet_id, alert, TrafficClass.CONTROL, key="people", priority=1
        ):
            delivery.send_at = now + delivery.timeout_s * self._context.mesh.get_retry_factor()
            delivery.timeout_s = min(1.5 * delivery.timeout_s, _MAX_TIMEOUT_S)
