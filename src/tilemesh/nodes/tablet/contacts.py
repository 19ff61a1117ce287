"""When and where the tablet last heard of each drone, and of a scout on each floor."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tilemesh.nodes.feed_messages import POSITION_UNIT_M, DroneFlag, PositionReport
from tilemesh.nodes.position_reporter import compute_silence_timeout
from tilemesh.nodes.priority_region import ScoutState
from tilemesh.nodes.tablet.store import VISIT_DTYPE, ReportedPosition, SwarmStatus
from tilemesh.protocol.flight_report import decode_flight_report
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.pose_error import PoseState

_MAX_CLOCK_SKEW_S: Final = 2.0
"""An observation time that is further in the future is from a wrong clock, and is ignored."""
_REVISIT_DISTANCE_M: Final = 5.0
_PROBE_DELAY_FACTOR: Final = 3
"""Silence timeouts after which a drone is no longer expected from a floor without contact."""
_VISIT_DISTANCE_M: Final = 6.0
"""From a tile's centre. It is the default sensor's range, and ignores walls."""


def _record_time(visits: NDArray[np.uint16], indices: Sequence[int], t: float) -> None:
    visit_s = int(np.clip(t, 0, np.iinfo(VISIT_DTYPE).max))
    visits[indices] = np.maximum(visits[indices], visit_s)


def _load_floor_visits(plan: MissionPlan, data: bytes) -> NDArray[np.uint16]:
    """Return an array by floor and column, which has no rows if no floors share a layer."""
    grid = plan.grid
    offsets_m = np.subtract(plan.floor_levels_m[1:], grid.origin[2]) % grid.tile_size_m[2]
    row_count = len(plan.floor_levels_m) * bool((offsets_m > grid.cell_m).any())
    visits = np.zeros((row_count, grid.shape[0] * grid.shape[1]), VISIT_DTYPE)
    visits.flat[: len(data) // 2] = np.frombuffer(data, VISIT_DTYPE)
    return visits


class ContactTable:
    """The public attributes are those of `SwarmStatus`. Times are on the tablet's clock."""

    def __init__(
        self, plan: MissionPlan, stored_status: SwarmStatus | None, is_restarted: bool = False
    ) -> None:
        status = stored_status or SwarmStatus(0, [], [], [])
        self._plan, self._is_restarted = plan, is_restarted
        self._timeout_s = compute_silence_timeout(plan)
        self._priority_tiles = frozenset[int]()
        self.positions = {report.name: report for report in status.positions}
        self.floor_contact_s = dict(status.floor_contact_s)
        self.floor_silence_s = dict(status.floor_silence_s)
        self.joined_s = status.joined_s
        self.priority_visit_s = status.priority_visit_s
        self._visits = np.zeros(plan.grid.tile_count, VISIT_DTYPE)
        self._visits[: len(status.tile_visits) // 2] = np.frombuffer(
            status.tile_visits, VISIT_DTYPE
        )
        self._evidence_times = np.zeros_like(self._visits)
        """By tile, the time of its newest evidence on its observer's clock."""
        self.clock_lead_s = status.clock_lead_s
        self.floor_visits = _load_floor_visits(plan, status.floor_visits)
        self._tile_centers = plan.grid.compute_tile_centers()
        half_height_m = plan.grid.tile_size_m[2] / 2 - plan.grid.cell_m
        self._tile_floors = [
            np.array([plan.get_floor(z + offset_m) for z in self._tile_centers[:, 2].tolist()])
            for offset_m in (-half_height_m, half_height_m)
        ]
        """By tile, its lowest floor and its highest one."""
        self.gateways: dict[int, int] = {}
        """By scout, the relay that last reported it. It is not stored."""
        self._floor_heard_s = dict(status.floor_contact_s)
        """By floor, when a drone of any role was last heard on it."""
        self._late_floors: dict[str, int] = {}
        """By name, the floor of a scout whose last position came late and is unconfirmed."""
        self._unconfirmed_floors: set[int] = set()
        """Those that such a scout has left, and on which no drone has been heard since."""
        self._was_carried: dict[str, bool] = {}
        """By name, whether a drone's last position had `DroneFlag.CARRIED`."""
        self._saved_s: dict[int, float] = {}
        """By tile, when it left a scout's backlog. Its shard has not reported since."""
        for report in filter(lambda report: report.is_confirmed, status.positions):
            self._record_floor_contact(plan.get_floor(report.position[2]), report.t)
        self.unlocated_s = dict(status.unlocated_s)

    @property
    def tile_visits(self) -> NDArray[np.uint16]:
        """A view does not name its observer, so each is taken to have the fastest clock."""
        lead_s = np.minimum(self._evidence_times, self.clock_lead_s)
        return np.asarray(np.maximum(self._visits, self._evidence_times - lead_s))

    def record_evidence_time(self, now: float, tile: int, observed_s: float) -> None:
        """`observed_s` is on the observer's clock, which a time in the future shows to be fast."""
        if observed_s <= now + _MAX_CLOCK_SKEW_S:
            _record_time(self._evidence_times, [tile], min(observed_s, now))
        else:
            self.record_clock_lead(math.ceil(observed_s - now + _MAX_CLOCK_SKEW_S))

    def record_clock_lead(self, lead_s: int) -> None:
        self.clock_lead_s = min(max(lead_s, self.clock_lead_s), np.iinfo(VISIT_DTYPE).max)

    def record_gap(self, start_s: float, now: float) -> None:
        """The disk has no status after `start_s`, so a scout may have fallen silent anywhere."""
        plan, self._is_restarted = self._plan, True
        for name in map(plan.get_node_name, range(plan.replica_count + 1, plan.drone_count + 1)):
            report = self.positions.get(name)
            if report is None or start_s - report.t <= self._timeout_s < now - start_s:
                self.unlocated_s.setdefault(name, now)

    def list_unvisited_tiles(self, now: float) -> list[int]:
        """Return the tiles that an unlocated or silent scout may have been the last to observe.

        A scout that was flying when it fell silent can be anywhere on its floor.
        """
        visits_s = self.tile_visits
        is_unvisited = visits_s < int(max(self.unlocated_s.values(), default=0))
        lowest_floors, highest_floors = self._tile_floors
        for report in self.positions.values():
            is_silent = not report.is_relay and now - report.t > self._timeout_s
            if is_silent and decode_flight_report(report.flight_code or 0).is_flying:
                floor = self._plan.get_floor(report.position[2])
                is_on_floor = (lowest_floors <= floor) & (floor <= highest_floors)
                is_unvisited |= is_on_floor & (visits_s <= report.t + self._timeout_s)
        return [int(tile) for tile in np.flatnonzero(is_unvisited)]

    def set_priority_tiles(self, tiles: Iterable[int]) -> None:
        self._priority_tiles = frozenset(tiles)

    def record_report(self, now: float, source: int, report: PositionReport) -> None:
        relay_floor = None
        tile_count = self._plan.grid.tile_count
        boxes = {node_id: box for node_id, box in report.backlog_boxes if max(box) < tile_count}
        for node_id, age_s, x, y, z, code in report.positions:
            flight_code, is_impaired = code % min(DroneFlag), bool(code & DroneFlag.IMPAIRED)
            name, heard_s = self._plan.get_node_name(node_id), now - age_s
            is_flying = decode_flight_report(flight_code).is_flying
            position = self._decode_position(x, y, z, is_flying)
            floor, previous = self._plan.get_floor(position[2]), self.positions.get(name)
            has_arrived = previous and self._plan.get_floor(previous.position[2]) != floor
            # A relay that flies into a floor without contact delivers that report on its return.
            if node_id == source and not (is_flying and has_arrived):
                relay_floor = floor
            if not 0 < node_id <= self._plan.drone_count or (previous and previous.t > heard_s):
                continue
            is_planned_scout = (
                self._plan.navigation.mode == "planned" and node_id > self._plan.replica_count
            )
            is_relay = node_id == source and not is_planned_scout  # That one maps while it relays.
            is_carried, box = bool(code & DroneFlag.CARRIED), boxes.get(node_id)
            is_confirmed = self._confirm_floor(name, heard_s, floor, relay_floor, is_carried)
            if previous and previous.backlog_box != box:
                self._saved_s |= dict.fromkeys(self._list_unsaved_tiles(previous), now)
            is_sensing = heard_s <= (self._plan.duration_s or math.inf)
            is_sensor_off = node_id > self._plan.replica_count and not is_sensing
            self.positions[name] = ReportedPosition(
                name,
                heard_s,
                position,
                is_relay,
                False,
                flight_code,
                is_confirmed,
                is_impaired and (not is_sensor_off or bool(previous and previous.is_impaired)),
                box,
                PoseState(min(code // DroneFlag.POSE_UNVERIFIED, PoseState.LOST)),
            )
            self.unlocated_s.pop(name, None)
            if previous is None:
                self.joined_s = now
            if not is_relay:
                self.gateways[node_id] = source
            if is_confirmed:
                self._record_floor_contact(floor, heard_s)
            if is_confirmed and not is_relay:
                self.floor_contact_s[floor] = max(heard_s, self.floor_contact_s.get(floor, heard_s))
            if is_flying and not is_relay and not is_impaired:
                self._record_visit(heard_s, position)

    def record_observation(self, tiles: Sequence[int], observed_s: float) -> None:
        _record_time(self._visits, tiles, observed_s)

    def list_backlog_tiles(self, get_contact_time: Callable[[int], float]) -> set[int]:
        """Return the tiles with evidence that is on a scout, or that no shard has announced yet.

        `get_contact_time` returns when the shard of a tile last reported.
        """
        self._saved_s = {n: t for n, t in self._saved_s.items() if get_contact_time(n) <= t}
        return set(self._saved_s).union(*map(self._list_unsaved_tiles, self.positions.values()))

    def _list_unsaved_tiles(self, report: ReportedPosition) -> list[int]:
        """Omit the tiles that another scout has observed since this one fell silent."""
        if report.backlog_box is None:
            return []
        low, high = self._tile_centers[list(report.backlog_box)]
        is_inside = ((low <= self._tile_centers) & (self._tile_centers <= high)).all(axis=1)
        is_unobserved = self.tile_visits <= report.t + self._timeout_s
        return [int(tile) for tile in np.flatnonzero(is_inside & is_unobserved)]

    def locate_scouts(self, now: float) -> dict[int, ScoutState]:
        """Return the scouts that are in contact, do not relay and are not impaired."""
        scouts = {}
        for node_id in self.gateways:
            report = self.positions[self._plan.get_node_name(node_id)]
            if not (report.is_relay or report.is_impaired) and now - report.t <= self._timeout_s:
                is_flying, remaining_s = decode_flight_report(report.flight_code or 0)
                scouts[node_id] = ScoutState(report.position, remaining_s, is_flying)
        return scouts

    def list_probe_tiles(self, now: float) -> list[int]:
        """Return the last visited tile of each silent floor from which no drone is expected.

        Only a scout that flies there can show that its radio works again. A drone that stays
        silent may be destroyed, and a wiped tablet has heard none on a floor that all have left.
        """
        get_floor = self._plan.get_floor
        silent_floors, occupied_floors = set(self.floor_silence_s), set()
        if now - self.joined_s > self._timeout_s and self._is_restarted:
            silent_floors |= set(range(len(self._plan.floor_levels_m))) - self._floor_heard_s.keys()
        for report in self.positions.values():
            floor = get_floor(report.position[2])
            has_contact = now - self._floor_heard_s.get(floor, -math.inf) <= self._timeout_s / 2
            delay_factor = 1 if has_contact else _PROBE_DELAY_FACTOR
            is_expected = now - report.t <= delay_factor * self._timeout_s
            if is_expected and (not report.is_relay or floor in silent_floors):
                occupied_floors.add(floor)
        for report in self.positions.values():
            floor = get_floor(report.position[2])
            is_last = self.floor_contact_s.get(floor, 0) - report.t <= self._timeout_s
            if is_last and not report.is_relay:
                silent_floors.add(floor)
        tiles = []
        for floor in sorted(silent_floors - occupied_floors):
            is_on_floor = [get_floor(z) == floor for z in self._tile_centers[:, 2].tolist()]
            if (visits_s := self.tile_visits * is_on_floor).any():
                tiles.append(int(visits_s.argmax()))
        return tiles

    def record_silences(self, now: float) -> None:
        """Update `floor_silence_s`, and `is_revisited` of each silent drone."""
        reports = list(self.positions.values())
        contact_times = [(f, self._floor_heard_s.get(f, 0)) for f in self._unconfirmed_floors]
        for report in reports:
            if report.is_revisited or now - report.t <= self._timeout_s:
                continue
            is_revisited = any(self._is_revisit(report, other) for other in reports)
            self.positions[report.name] = replace(report, is_revisited=is_revisited)
            floor = self._plan.get_floor(report.position[2])
            if (heard_s := self._floor_heard_s.get(floor, 0)) - report.t <= self._timeout_s:
                # A silent scout may be heard on another floor before this one's relays time out.
                scouted_s = (
                    math.inf if report.is_relay else self.floor_contact_s.get(floor, heard_s)
                )
                contact_times.append((floor, min(heard_s, scouted_s)))
        for floor, heard_s in contact_times:
            if now - heard_s > self._timeout_s:
                self.floor_silence_s.setdefault(floor, heard_s)

    def _decode_position(self, x: int, y: int, z: int, is_flying: bool) -> Vector:
        z_m, get_floor = z * POSITION_UNIT_M, self._plan.get_floor
        # Heights are rounded up, so a drone that flies at a floor's level may be below it.
        if is_flying and get_floor(z_m - POSITION_UNIT_M / 2) != get_floor(z_m):
            z_m -= POSITION_UNIT_M / 2
        return x * POSITION_UNIT_M, y * POSITION_UNIT_M, z_m

    def _confirm_floor(
        self, name: str, heard_s: float, floor: int, relay_floor: int | None, is_carried: bool
    ) -> bool:
        """Return whether a position proves radio contact with `floor`.

        A scout that has no contact keeps its position queued, and delivers it from wherever it
        regains contact. So proof takes a relay on that floor, or two timely positions in a row.
        A position that a relay may have carried out of the floor ends no silence.
        """
        previous = self.positions.get(name)
        is_timely = previous is None or heard_s - previous.t <= self._timeout_s / 2
        is_repeated = previous is not None and self._plan.get_floor(previous.position[2]) == floor
        is_repeated &= not (is_carried or self._was_carried.get(name))
        self._was_carried[name] = is_carried
        is_confirmed = floor == relay_floor or (is_timely and is_repeated)
        is_confirmed &= not (is_carried and floor in self.floor_silence_s)
        late_floor = self._late_floors.pop(name, floor)
        if previous and late_floor != floor and self._floor_heard_s.get(late_floor, 0) < previous.t:
            self._unconfirmed_floors.add(late_floor)
        if not (is_timely or is_confirmed):
            self._late_floors[name] = floor
        if (
            previous
            and heard_s - previous.t > self._timeout_s
            and self._plan.get_floor(previous.position[2]) == floor - 1
            and floor not in self._floor_heard_s
        ):
            # Its silence below has flagged this floor, and only a confirmed contact ends that.
            self.floor_silence_s.setdefault(floor, previous.t)
        return is_confirmed

    def _record_floor_contact(self, floor: int, heard_s: float) -> None:
        self._floor_heard_s[floor] = max(heard_s, self._floor_heard_s.get(floor, heard_s))
        self._unconfirmed_floors.discard(floor)
        if heard_s > self.floor_silence_s.get(floor, math.inf):
            del self.floor_silence_s[floor]

    def _record_visit(self, heard_s: float, position: Vector) -> None:
        tile_m, _, tile_height_m = self._plan.grid.tile_size_m
        tiles = np.flatnonzero(np.abs(self._tile_centers[:, 2] - position[2]) <= tile_height_m / 2)
        distances_m = np.linalg.norm(self._tile_centers[tiles, :2] - position[:2], axis=1)
        near_tiles = tiles[distances_m <= max(_VISIT_DISTANCE_M, tile_m)]
        self.record_observation(near_tiles.tolist(), heard_s)
        if len(self.floor_visits):
            visits = self.floor_visits[self._plan.get_floor(position[2])]
            _record_time(visits, (near_tiles % len(visits)).tolist(), heard_s)
        if not self._priority_tiles.isdisjoint(tiles[distances_m <= tile_m].tolist()):
            self.priority_visit_s = max(heard_s, self.priority_visit_s or heard_s)

    def _is_revisit(self, report: ReportedPosition, other: ReportedPosition) -> bool:
        get_floor = self._plan.get_floor
        return (
            other.t - report.t > self._timeout_s
            and not other.is_relay
            and math.dist(report.position, other.position) <= _REVISIT_DISTANCE_M
            and get_floor(report.position[2]) == get_floor(other.position[2])
        )
