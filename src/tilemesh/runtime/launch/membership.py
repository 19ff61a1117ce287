"""Decides from launch beacons which launch a node is in, and keeps that launch's time.

- Only tablet 0 starts a launch. A node that boots takes its launch and its time from a member.
- Drones take off beside any member, so a tablet resumes a launch only if the operator has asked.
- A drone never leaves a launch while it runs, and at a boot only for one of a higher number.
- A member skips forward to any later time of its launch. No member's time decreases.
"""

import logging
import math
import random
import secrets
from enum import Enum, auto
from typing import Final, Literal

from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.runtime.launch.beacons import PLANNED_LAUNCH, BeaconKind, Launch, LaunchBeacon
from tilemesh.runtime.launch.clock import MonotonicClock
from tilemesh.runtime.launch.files import LaunchRecord
from tilemesh.scenario.errors import ScenarioError

LaunchCommand = Literal["new", "resume"]

_TABLET_TIMEOUT_S: Final = 2.0
"""How long a tablet listens for a swarm."""
_DRONE_TIMEOUT_S: Final = 3.0
"""How long a flying drone stays without steering."""
_REQUEST_INTERVAL_S: Final = 0.4
_MAX_REQUEST_INTERVAL_S: Final = 1.5
_ANNOUNCEMENT_INTERVAL_S: Final = 20.0
_MAX_REPLY_DELAY_S: Final = 0.3
_MAX_SKEW_S: Final = 1.0
_MAX_AGE_ERROR_S: Final = 10.0
"""A tablet that takes a time this far before its own reports the earlier ages as unknown."""
_logger = logging.getLogger(__name__)


class LaunchError(ScenarioError):
    """The tablet cannot tell which launch is meant; the message names the `launch` to pass."""


class State(Enum):
    WAITING = auto()
    """The node does not run."""
    ALONE = auto()
    """The node steers its drone by an estimated time, and exchanges no frame."""
    MEMBER = auto()


class Membership:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        record: LaunchRecord | None,
        command: LaunchCommand | None,
        clock: MonotonicClock,
        end_s: float,
    ) -> None:
        self._node_id, self._command = node_id, command
        self._is_tablet = node_id in plan.tablet_ids
        sortie = plan.joined[-1].sortie if plan.joined else plan.sortie
        self._scheduled_s = sortie.launch_s if sortie.number else -math.inf
        """The launch time of a later sortie. Whoever prepared it has asked to resume until then."""
        self._may_launch = node_id == TABLET_ID and not sortie.number
        self._has_warned_of_records = False
        self._clock, self._end_s = clock, end_s
        self.state = State.WAITING
        self.launch = record.launch if record else None
        self.has_peers = bool(record and record.has_peers)
        """Another node is known to have joined `launch`."""
        self.has_launched = False
        """This boot drew `launch`, so no earlier boot has taken part in it."""
        self.has_unmeasured_outage = False
        """This tablet's time may lack an outage, as after a restart of its computer."""
        self.boot_count = 0
        """Increases whenever the node must start again, in another launch or at an earlier time."""
        self._record = record if record and record.launch else LaunchRecord(None)
        self._outage_at_s = self._record.outage_at_s
        self._offset_s = 0.0
        """The mission time at the start of `clock`, once the node runs."""
        self._request: LaunchBeacon | None = None
        """Of the waiting node with the latest records."""
        self._follows_hosts = False
        self._beacon_at, self._reply_at = 0.0, math.inf
        self._foreign_launches: set[Launch] = set()

    def get_time(self) -> float:
        """Return the mission time, which is negative before the launch."""
        if self.state is not State.WAITING:
            return self._offset_s + self._clock.elapsed_s
        estimate_s = self._clock.driver_s + self._record.driver_offset_s
        return max(self._get_min_time(), estimate_s) if self.launch else estimate_s

    def create_record(self) -> LaunchRecord:
        """A node that flies alone keeps its record, since its time is only an estimate."""
        if self.state is not State.MEMBER:
            return self._record
        mission_s = self.get_time()
        offset_s, outage_at_s = mission_s - self._clock.driver_s, self._outage_at_s
        return LaunchRecord(
            self.launch, mission_s, offset_s, self.has_peers, outage_at_s=outage_at_s
        )

    def handle_beacon(self, beacon: LaunchBeacon) -> None:
        is_request = beacon.kind in (BeaconKind.FIRST_REQUEST, BeaconKind.REQUEST)
        if is_request:
            self._handle_request(beacon)
        elif self._command == "new" and self.state is State.WAITING:
            raise LaunchError(
                f"a swarm is still in launch {beacon.launch.launch_id:016x}. "
                'Stop it before launch="new", or omit `launch` to join it'
            )
        elif beacon.kind is BeaconKind.PLANNED or self._may_join(beacon.launch):
            if beacon.kind is BeaconKind.PLANNED:
                self._follows_hosts = True
            self.has_peers, self._reply_at = True, math.inf  # Another member has replied.
            lacks_outage = beacon.kind is BeaconKind.RESUMED_ANNOUNCEMENT
            self._join_launch(beacon.launch, beacon.mission_s, lacks_outage)
        else:
            # The sender may be a lone tablet that would join. Only once, or two swarms would echo.
            if self.state is State.MEMBER and beacon.launch not in self._foreign_launches:
                self._schedule_reply()
            self._warn_of_launch(beacon)

    @property
    def is_overdue(self) -> bool:
        """Whether the node still waits, although a flying drone would be steered by now."""
        return self.state is State.WAITING and self._clock.timer_s >= _DRONE_TIMEOUT_S

    def poll(self, is_flying: bool) -> None:
        """Call this while the node waits. It raises `ScenarioError` if the node cannot start."""
        clock, mission_s = self._clock, self.get_time()
        if self._is_tablet:
            if clock.timer_s >= _TABLET_TIMEOUT_S:
                self._select_launch()
        elif self.is_overdue and is_flying and mission_s < self._end_s:
            _logger.warning("Node %d hears no swarm, and flies alone meanwhile.", self._node_id)
            self.state, self._offset_s = State.ALONE, mission_s - clock.elapsed_s
            self.boot_count += 1
        if self.state is State.WAITING and min(mission_s, clock.elapsed_s) > self._end_s:
            raise ScenarioError(
                f"the mission ended, or was never launched: node {self._node_id} has heard no "
                f"swarm for {self._end_s:.0f} s. Start the tablet within its radio range"
            )

    def pop_beacon(self) -> LaunchBeacon | None:
        timer_s = self._clock.timer_s
        if timer_s < min(self._beacon_at, self._reply_at):
            return None
        is_member = self.state is State.MEMBER
        interval_s = _REQUEST_INTERVAL_S if timer_s < _DRONE_TIMEOUT_S else _MAX_REQUEST_INTERVAL_S
        if is_member and self.has_peers:
            interval_s = _ANNOUNCEMENT_INTERVAL_S
        self._beacon_at = timer_s + interval_s * random.uniform(0.5, 1)
        self._reply_at = math.inf
        if self.launch is None:
            return LaunchBeacon(self._node_id, BeaconKind.FIRST_REQUEST, PLANNED_LAUNCH, 0.0)
        if is_member:
            kind, mission_s = BeaconKind.ANNOUNCEMENT, self.get_time()
            if self._outage_at_s is not None:
                kind = BeaconKind.RESUMED_ANNOUNCEMENT
        else:
            kind, mission_s = BeaconKind.REQUEST, self._get_min_time()
        return LaunchBeacon(self._node_id, kind, self.launch, mission_s)

    def _get_min_time(self) -> float:
        """Return a time that the launch of the node's records has certainly reached."""
        return self._record.mission_s + self._clock.elapsed_s

    def _handle_request(self, beacon: LaunchBeacon) -> None:
        has_records = beacon.kind is BeaconKind.REQUEST
        if self.state is State.MEMBER and self.launch:
            self._schedule_reply()
            is_foreign = has_records and beacon.launch != self.launch
            if is_foreign and beacon.launch.number >= self.launch.number:
                self._warn_of_launch(beacon)
        elif has_records:
            requests = beacon, self._request or beacon
            self._request = max(requests, key=lambda item: (item.launch.number, item.mission_s))

    def _may_join(self, launch: Launch) -> bool:
        if self.launch is None or self.launch == launch:
            return True
        if self._follows_hosts or self._command == "new":
            return False
        if not self.has_peers:  # A replaced tablet may have started out of its swarm's range.
            return launch.number >= self.launch.number
        return self.state is not State.MEMBER and launch.number > self.launch.number

    def _select_launch(self) -> None:
        """The tablet has heard no member of a launch that it may join."""
        request, launch, mission_s = self._request, self.launch, self.get_time()
        if self._record.is_estimated:  # The swarm would skip to this time, and so its flight.
            mission_s = min(mission_s, max(self._scheduled_s, self._get_min_time()))
        if request and request.launch == launch:
            mission_s = max(mission_s, request.mission_s)
        elif request and self._may_join(request.launch):
            launch, mission_s = request.launch, request.mission_s
        if self._command == "new":
            launches = filter(None, (self.launch, request and request.launch))
            number = 1 + max((item.number for item in launches), default=0)
            self._start_launch(number, min(0.0, self._clock.driver_s))
        elif launch is None:
            if self._command is None and self._may_launch:
                self._start_launch(0, self._clock.driver_s)
        elif self._command == "resume" or mission_s < self._scheduled_s:
            self._join_launch(launch, mission_s, self._record.measure_age() is None)
        else:
            self._refuse_records(launch)

    def _refuse_records(self, launch: Launch) -> None:
        """A further tablet goes on waiting, since tablet 0 may be about to start a new launch."""
        text = f"the tablet hears no swarm, but there are records of launch {launch.launch_id:016x}"
        if self._node_id == TABLET_ID:
            text += '. Pass launch="resume" if that flight continues'
            if self._may_launch:
                text += ', or launch="new" to set its records aside, as after a bench test'
            raise LaunchError(text)
        if not self._has_warned_of_records:
            self._has_warned_of_records = True
            _logger.warning(
                '%s. It waits for a swarm. To continue that flight, pass launch="resume" '
                "(--launch resume); waiting drones then take off.",
                text.capitalize(),
            )

    def _start_launch(self, number: int, mission_s: float) -> None:
        self._join_launch(Launch(1 + secrets.randbelow(2**63 - 1), number), mission_s)
        self.has_launched, self.has_peers = True, False

    def _join_launch(self, launch: Launch, mission_s: float, lacks_outage: bool = False) -> None:
        offset_s, is_same = mission_s - self._clock.elapsed_s, launch == self.launch
        if is_same and self.state is State.MEMBER:
            if offset_s > self._offset_s + _MAX_SKEW_S:
                self._schedule_reply()
            if offset_s > self._offset_s + _MAX_AGE_ERROR_S and not lacks_outage:
                self._outage_at_s = None  # The sender has measured it.
            self._offset_s = max(self._offset_s, offset_s)
            return
        if is_same:
            offset_s = max(offset_s, self._record.mission_s)
        self._record_outage(is_same, offset_s, lacks_outage)
        has_files = launch == (self.launch or PLANNED_LAUNCH)
        if has_files and self.state is State.ALONE and abs(self._offset_s - offset_s) < _MAX_SKEW_S:
            offset_s = max(offset_s, self._offset_s)
        else:
            self.boot_count += 1
        self.state, self.launch, self._offset_s = State.MEMBER, launch, offset_s
        self.has_launched, self._beacon_at = False, 0.0

    def _record_outage(self, has_records: bool, offset_s: float, lacks_outage: bool) -> None:
        """Call this before the node takes `offset_s`. Its own time is valid if it `has_records`."""
        record, is_set_back = self._record, False
        if has_records:
            is_set_back = self.get_time() - self._clock.elapsed_s - offset_s > _MAX_AGE_ERROR_S
        if lacks_outage and (is_set_back or not has_records or record.measure_age() is None):
            self.has_unmeasured_outage = True
            self._outage_at_s = record.mission_s if has_records else offset_s
        else:
            self.has_unmeasured_outage = is_set_back and record.is_estimated
            self._outage_at_s = self._outage_at_s if has_records else None

    def _schedule_reply(self) -> None:
        reply_at = self._clock.timer_s + random.uniform(0, _MAX_REPLY_DELAY_S)
        self._reply_at = min(self._reply_at, reply_at)

    def _warn_of_launch(self, beacon: LaunchBeacon) -> None:
        if beacon.launch not in self._foreign_launches:
            self._foreign_launches.add(beacon.launch)
            _logger.warning(
                "Node %d belongs to another launch, %016x, and exchanges nothing with node %d. "
                'To fly together, stop all nodes, and start the tablet last, with launch="new".',
                beacon.sender,
                beacon.launch.launch_id,
                self._node_id,
            )
