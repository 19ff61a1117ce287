"""Chooses what a drone does: survey, take a station, search for contact, or rest on the ground."""

import math
import random
from collections.abc import Iterable
from functools import partial
from typing import Final, NamedTuple

import numpy as np

from tilemesh.exploration.contact import ContactSearch, Links
from tilemesh.exploration.deployment import plan_first_goals
from tilemesh.exploration.floor_survey import FloorSurvey
from tilemesh.exploration.map_return import MapReturn
from tilemesh.exploration.pilot import Pilot
from tilemesh.exploration.relay_site import SITE_OPERATIONS, select_relay_site
from tilemesh.exploration.resurvey.survey import TourSurvey
from tilemesh.exploration.sector_table import SectorTable
from tilemesh.exploration.sectors import has_rooms
from tilemesh.exploration.station import NEAR_STATION_SHARE, StationApproach
from tilemesh.exploration.station_return import StationReturn
from tilemesh.exploration.trail import Trail
from tilemesh.exploration.vacant_stations import StationVacancy
from tilemesh.model.kernel import ChargeOperations, Records
from tilemesh.model.verification.store import VerificationStore
from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import FlightPhase, FlightState, SensorFrame
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.stations import estimate_flight_s

_LANDING_RESERVE_M: Final = 4.0
_RETURN_FACTOR: Final = 2.0
_RETURN_RESERVE_M: Final = 25.0
_FINAL_APPROACH_S: Final = 15.0
"""This long before the sensors stop, a scout cannot wait for a weak link to time out."""
_FINAL_LANDING_S: Final = 5.0
"""A link that breaks later than this before the sensors stop cannot be regained."""
_TAKE_OFF_HEIGHT_M: Final = 1.0
_LOW_FLOOR_COUNT: Final = 3
_SIGHT_POINT_COUNT: Final = 12
_EXPLORER_PERIOD: Final = 4
"""Among rooms, one scout of this many explores on when it loses contact."""
_UNUSED_RELAY_TIMEOUT_S: Final = 30.0
_GROUP_OUTAGE_TIMEOUT_S: Final = 60.0
"""Lasts until a replica has searched and flown back, or the tablet has sent a scout."""


class Command(NamedTuple):
    waypoint: Vector | None
    """None lands."""
    yaw_rad: float = 0.0


class Navigator:
    """Created when the drone has launched. It holds a voxel map only in flight."""

    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        table: SectorTable,
        generator: random.Random,
        charge: ChargeOperations,
        now: float,
        position: Vector,
        is_landed: bool,
        has_awaited_launch: bool = False,
        verification: VerificationStore | None = None,
    ) -> None:
        """A replica on the ground has restarted at its station, unless it is yet to launch.

        A scout flies to verify floor only if it has a `verification` store.
        """
        self._node_id, self._plan, self._table = node_id, plan, table
        is_scout = plan.get_role(node_id) == "scout"
        self._generator, self._charge = generator, charge
        self._survey = TourSurvey(node_id, plan, table, generator, charge) if is_scout else None
        self._floor_survey: FloorSurvey | None = None
        if verification is not None:
            self._floor_survey = FloorSurvey(plan, table, verification, generator, charge)
        self._is_verifying = False
        self._may_spare = is_scout and plan.scout_ids.index(node_id) % _EXPLORER_PERIOD > 0
        """Ends when the scout has been a relay, since nobody may have needed it."""
        self.is_in_transit = is_scout and not is_landed
        """Whether a scout is still on other scouts' floors, where its frames are no coverage."""
        self._pilot = None if is_landed else self._create_pilot()
        self._trail = Trail(plan.entrance, charge)
        if self._pilot:
            self._pilot.has_clear_start = has_awaited_launch or self._trail.is_at_start(position)
        self._search = ContactSearch(plan, self._trail, generator, now)
        self._map_return, self._shift_count = MapReturn(plan), 0
        self._station: Vector | None = None
        self._approach: StationApproach | None = None
        self._uplink_position: Vector | None = None
        """Of the relay that has ended a search among walls, until the next plan."""
        self._linked_position = plan.entrance
        """Where the drone last had an uplink."""
        self._return: StationReturn | None = None
        self._vacancy = StationVacancy(node_id, plan, now) if is_scout else None
        self._vacant_station: Vector | None = None
        """The one that this scout has taken. It takes no second, since it may be out of range."""
        self._is_take_off_due = False
        if not is_scout:
            station = tuple(plan_first_goals(plan)[node_id].tolist())
            self._return = StationReturn(node_id, plan, station, now)
            is_far = math.dist(position, station) > NEAR_STATION_SHARE * plan.radio.range_m
            is_launching = has_awaited_launch or (is_far and self._trail.is_at_start(position))
            self._is_take_off_due = is_landed and is_launching
            self._station = position if is_landed and not is_launching else station
        self._waypoint = (*position[:2], position[2] + is_landed * _TAKE_OFF_HEIGHT_M)
        self._airborne_s = self._needed_s = now
        self._group_outage_s: float | None = None
        """When the drone first heard a landed relay since it has had no uplink."""

    @property
    def is_relay(self) -> bool:
        return self._station is not None

    @property
    def is_flying(self) -> bool:
        return self._pilot is not None

    @property
    def is_changing_floor(self) -> bool:
        return self._pilot is not None and self._pilot.is_changing_floor

    @property
    def is_sweeping(self) -> bool:
        is_exploring = self.get_activity() == "exploring"
        return is_exploring and self._survey is not None and self._survey.is_sweeping

    @property
    def is_search_blocked(self) -> bool:
        """Whether a search for contact is due, for which the battery does not suffice."""
        return self._search.is_active and not self.is_flying

    @property
    def goal(self) -> int | None:
        """The sector that a scout explores or flies to."""
        return self._survey.goal if self._survey and not self.is_relay else None

    @property
    def is_deploying(self) -> bool:
        """Whether the drone is on the way to its station or its first area."""
        return self.is_flying and (
            self.is_relay or bool(self._survey and self._survey.is_deploying)
        )

    @property
    def has_task(self) -> bool:
        """Whether the sectors of `start_region` are unfinished."""
        has_floor_task = self._floor_survey is not None and self._floor_survey.is_task
        return has_floor_task or len(self._table.reopened_sectors) > 0

    @property
    def has_exploration(self) -> bool:
        return self._survey is not None and self._survey.has_work

    @property
    def needs_floor(self) -> bool:
        """Whether a scout has time for new floor to verify."""
        survey, floor_survey = self._survey, self._floor_survey
        if not (survey and floor_survey) or self.is_relay or self.has_task:
            return False
        return (
            floor_survey.is_nearly_finished if floor_survey.has_work else not survey.has_major_work
        )

    @property
    def _has_floor(self) -> bool:
        return self._floor_survey is not None and self._floor_survey.has_work

    def start_floor_area(self, sectors: Iterable[int]) -> None:
        if self._floor_survey is not None and not self.has_task:
            self._floor_survey.start_sectors(sectors)

    def start_region(self, sectors: Iterable[int], verifies_floor: bool = False) -> None:
        """Survey `sectors` next, even if they are explored. They replace the previous region."""
        if self._floor_survey is not None:
            self._floor_survey.start_sectors(sectors if verifies_floor else (), is_task=True)
        if self._survey is not None:
            self._survey.start_region(() if verifies_floor else sectors)
            if self._pilot is not None:
                self._pilot.forget_reopened_sectors()

    def get_activity(self) -> str:
        if self._search.is_active and self.is_flying:
            return "searching"
        if self.is_relay:
            return "deploying" if self.is_flying else "relaying"
        if self._is_verifying and self.is_flying:
            return "verifying"
        return "exploring" if self.is_flying else "idle"

    def record_pose(
        self, now: float, position: Vector, is_verified: bool, shift_count: int
    ) -> None:
        """Call this before each frame. Frames from an unverified pose are no coverage."""
        was_verified = not self._map_return.is_unverified
        is_verified |= self._survey is None
        self._map_return.record_pose(
            now, position, is_verified=is_verified, is_at_entrance=self._trail.is_at_start(position)
        )
        has_shifted, self._shift_count = shift_count != self._shift_count, shift_count
        if self._pilot is None:
            return
        if has_shifted:  # The voxels and the waypoint are in the coordinates from before.
            self._pilot, self._approach, self._waypoint = None, None, position
            self._pilot = self._create_pilot()
            self._pilot.has_clear_start = False
        elif was_verified and not is_verified:
            self._pilot.stop_mapping()
        elif is_verified and not was_verified and not self.is_in_transit:
            self._pilot.start_mapping()

    def record_pose_error(self, radius_m: float) -> None:
        """Call this after `record_pose`, with inf for a pose that is not verified."""
        if self._pilot is not None:
            self._pilot.passages.pose_error = radius_m / self._table.grid.voxel_m

    def handle_frame(self, now: float, frame: SensorFrame) -> Command | None:
        pilot = self._pilot
        if pilot is None or now < self._airborne_s:
            return None
        if self.is_in_transit and self._has_ended_transit(frame.position.tolist()):
            self.is_in_transit = False
            if not self._map_return.is_unverified:
                pilot.start_mapping()
        self._trail.record_position(tuple(frame.position.tolist()))
        waypoint, yaw_rad = pilot.steer(
            now, frame, partial(self._select_target, pilot), partial(self._select_turn, pilot)
        )
        if self._approach and self._approach.has_site and pilot.has_arrived:
            return self._land(tuple(frame.position.tolist()))
        self._waypoint = waypoint or self._waypoint
        return Command(self._waypoint, yaw_rad)

    def update(
        self, now: float, position: Vector, state: FlightState, links: Links, is_memory_low: bool
    ) -> Command | None:
        """Apply the state of the links and the battery; call it about once a second."""
        speed_m_s, search = self._plan.navigation.speed_m_s, self._search
        has_work = self._poll_work(now)
        has_work |= (
            self.is_flying and self._map_return.is_unverified and not self._map_return.has_failed
        )
        is_idle = not (has_work or self.is_relay or self.is_flying or is_memory_low)
        if self._check_group_outage(now, links) and is_idle:
            return None
        sensing_s = (self._plan.duration_s or math.inf) - now  # No drone can fly without frames.
        is_ending = sensing_s < _FINAL_APPROACH_S
        is_mobile = self._survey is not None and (self.is_flying or not self.is_relay)
        if is_ending and is_mobile and self.is_flying:
            links = links.remove_weak_links(self._plan, now)
        if links.uplink is not None:
            self._linked_position = position
        elif self.is_relay and self.is_flying:
            reserve_s = self._estimate_reserve_s(position, self._linked_position)
            if min(sensing_s, state.remaining_s) < reserve_s:
                links = links.remove_flying_relays()
        must_return = False
        if links.uplink is None and is_mobile:
            reserve_s = self._estimate_reserve_s(position, search.contact_position)
            has_work &= state.remaining_s >= reserve_s  # A relay without an uplink may leave.
            must_return = is_memory_low or not has_work
            must_return &= not (links.neighbours or self.is_relay)
            must_return |= sensing_s < reserve_s
        if not is_ending:
            self._update_vacant_station(now, position, links)
        search.is_spare = self._may_spare and self._table.cells is not None
        if search.update(
            now,
            position,
            links,
            is_landed=state.phase is not FlightPhase.FLYING,
            is_relay=self.is_relay,
            has_work=has_work,
            must_return=must_return,
        ):
            self._station, self._needed_s, self._may_spare = position, now, False
            if (uplink := links.find_nearest_uplink()) and self._table.cells:
                self._uplink_position = uplink.position
        elif self._survey is not None and self.is_relay and not is_ending:
            self._release_unused_station(now, links, has_work=has_work)
        self._restore_planned_station(now, links, min(state.remaining_s, sensing_s))
        if search.is_active:
            self._approach = None
        has_task = self.is_flying if self.is_relay else has_work and not must_return
        if is_mobile:
            has_task &= sensing_s > (_FINAL_LANDING_S if self.is_flying else _FINAL_APPROACH_S)
        has_task, self._is_take_off_due = has_task or self._is_take_off_due, False
        if state.remaining_s > _LANDING_RESERVE_M / speed_m_s and (has_task or search.is_active):
            return None if self.is_flying else self._take_off(now, position, state)
        return self._land(position) if self.is_flying else None

    def _poll_work(self, now: float) -> bool:
        return self._survey is not None and (self._has_floor or self._survey.poll_work(now))

    def _check_group_outage(self, now: float, links: Links) -> bool:
        """Return whether this drone has recently lost contact together with a landed relay.

        The relays then search. An idle scout stays on the ground, since only a drone that is on a
        floor can show the tablet that the floor's outage has ended.
        """
        if links.uplink is not None:
            self._group_outage_s = None
        elif self._group_outage_s is None and any(item.is_landed for item in links.neighbours):
            self._group_outage_s = now
        start_s = self._group_outage_s
        return start_s is not None and now < start_s + _GROUP_OUTAGE_TIMEOUT_S

    def _create_pilot(self) -> Pilot:
        pilot = Pilot(self._table, self._plan.entrance, self._generator, self._charge)
        if self._survey and not (self.is_in_transit or self._map_return.is_unverified):
            pilot.start_mapping()
        return pilot

    def _has_ended_transit(self, position: Vector) -> bool:
        """In a low building, the way to the other floors is found by mapping."""
        plan, goal = self._plan, self.goal
        if goal is None or not self.is_deploying or len(plan.floor_levels_m) <= _LOW_FLOOR_COUNT:
            return True
        return plan.get_floor(position[2]) == plan.get_floor(
            self._table.grid.get_center_m(goal)[2]
        ) or has_rooms(self._table.flags)

    def _select_target(self, pilot: Pilot, now: float, tree: Records) -> int:
        grid, self._is_verifying = self._table.grid, False
        seeks_map = self._map_return.is_active(now) and not self.is_relay
        if seeks_map and (goal := self._map_return.goal) and not self._search.is_active:
            return pilot.select_transit_target(now, tree, grid.find_sector(goal))
        if self._search.is_active or seeks_map:
            return self._trail.select_target(pilot, now, tree)
        if self._station is None:
            self._is_verifying = self._has_floor and not self._prefers_rooms(pilot, now)
            survey = self._floor_survey if self._is_verifying else self._survey
            assert survey is not None
            return survey.select_target(pilot, now, tree)
        if self._approach is None:
            self._station = self._move_into_sight(pilot, tree, self._station)
            self._approach = StationApproach(self._plan, grid, now, self._waypoint, self._station)
        return self._approach.select_target(pilot, now, tree)

    def _prefers_rooms(self, pilot: Pilot, now: float) -> bool:
        """Rooms that open up interrupt a verification, unless the operator has asked for it."""
        return (
            not self.has_task and self._survey is not None and self._survey.check_rooms(pilot, now)
        )

    def _move_into_sight(self, pilot: Pilot, tree: Records, station: Vector) -> Vector:
        """Move the end of a search to the corner that had ended the link."""
        uplink, self._uplink_position, voxels = self._uplink_position, None, pilot.voxels
        if uplink is None:
            return station
        self._charge(SITE_OPERATIONS)
        points = self._trail.get_latest_points(_SIGHT_POINT_COUNT).tolist()
        trail = np.array([voxels.convert_to_voxels(point) for point in points])
        uplink = voxels.convert_to_voxels(uplink)
        node = select_relay_site(voxels.window, voxels.point, tree, uplink, trail)
        return (
            voxels.convert_to_metres(tree[["x", "y", "z"]][node].item()) if node >= 0 else station
        )

    def _select_turn(self, pilot: Pilot, yaw_rad: float, view_rad: float) -> float | None:
        floor_survey = self._floor_survey if self._is_verifying else None
        return floor_survey.select_turn(pilot, yaw_rad, view_rad) if floor_survey else None

    def _release_unused_station(self, now: float, links: Links, *, has_work: bool) -> None:
        """Let a scout explore and take tasks again once no drone depends on it as a relay.

        Of idle relays that lie together, the one with the lowest id serves for all.
        """
        is_needed = links.attached_count > 0 or links.has_farther_relay
        if not has_work:
            nearby_ids = links.list_nearby_relay_ids(self._plan)
            is_needed &= all(node_id > self._node_id for node_id in nearby_ids)
            is_needed |= links.uplink is None or not links.has_majority
        if self._table.cells and self._station:  # Several scouts have chosen the same corner.
            is_needed &= not links.has_twin(self._node_id, self._station)
        if is_needed:
            self._needed_s = now
        elif now > self._needed_s + _UNUSED_RELAY_TIMEOUT_S:
            self._station = self._approach = None

    def _update_vacant_station(self, now: float, position: Vector, links: Links) -> None:
        """Among rooms, walls hide the replicas, and relays are needed at corners instead."""
        vacancy, taken = self._vacancy, self._vacant_station
        if vacancy is None:
            return
        if taken is not None:
            if self._station == taken and vacancy.is_redundant(taken, links):
                self._station = self._approach = self._vacant_station = None
        elif self.is_flying and not (self.is_relay or self._table.cells):
            self._station = self._vacant_station = vacancy.find_station(now, position, links)
            if self._station is not None:
                self._needed_s = now
                self._search.postpone_search(now)

    def _restore_planned_station(self, now: float, links: Links, remaining_s: float) -> None:
        """`remaining_s` must last for the flight there, and for another search."""
        planned, station = self._return, self._station
        if (
            planned
            and station
            and planned.check_due(now, station, links, is_flying=self.is_flying)
            and remaining_s > self._estimate_reserve_s(station, planned.station)
        ):
            self._station = planned.station
            self._is_take_off_due = True

    def _estimate_reserve_s(self, start: Vector, end: Vector) -> float:
        flight_s = float(estimate_flight_s(self._plan, start, end))
        return _RETURN_FACTOR * flight_s + _RETURN_RESERVE_M / self._plan.navigation.speed_m_s

    def _take_off(self, now: float, position: Vector, state: FlightState) -> Command:
        self._pilot = self._create_pilot()
        self._waypoint = (*position[:2], self._waypoint[2])
        self._airborne_s = (
            now + math.dist(position, self._waypoint) / self._plan.navigation.speed_m_s
        )
        return Command(self._waypoint, state.yaw_rad)

    def _land(self, position: Vector) -> Command:
        self._pilot = self._approach = None
        self._waypoint, self.is_in_transit = position, False
        return Command(None)
