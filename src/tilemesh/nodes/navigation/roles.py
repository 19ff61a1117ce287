"""The three roles in an exploring mission: each adds `Navigation` to its plain node."""
# mypy: disable-error-code="safe-super"

from contextlib import suppress
from functools import cached_property, partial
from typing import Any, Final

from tilemesh.model.errors import MalformedDataError
from tilemesh.model.field.views import TileView
from tilemesh.nodes.appearance_permit import has_permit
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.navigation.floor_client import FloorClient
from tilemesh.nodes.navigation.floor_dispatch import FloorDispatcher
from tilemesh.nodes.navigation.map_gaps import MapGaps
from tilemesh.nodes.navigation.messages import FloorAssignment, FloorRequest, PeerMessage
from tilemesh.nodes.navigation.navigation import Navigation
from tilemesh.nodes.priority_region import PriorityRegion
from tilemesh.nodes.replica.node import Replica
from tilemesh.nodes.resurvey.briefed_views import BriefedViews
from tilemesh.nodes.resurvey.progress import ResurveyProgress
from tilemesh.nodes.scout.handover import RetainedTile
from tilemesh.nodes.scout.node import Scout
from tilemesh.nodes.tablet.contacts import list_probe_tiles
from tilemesh.nodes.tablet.node import Tablet
from tilemesh.protocol.hardware import Platform, SensorFrame, TrafficClass
from tilemesh.protocol.messages import Message
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import get_epoch

_PROBE_INTERVAL_S: Final = 5.0


class _NavigationMixin(MeshNode):
    """Precedes a role's class. The role runs last, so that it enforces the memory limit."""

    @cached_property
    def _navigation(self) -> Navigation:
        return Navigation(self._context, None, self._make_room)

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        is_region = isinstance(message, PriorityRegion) and message.is_marked
        if isinstance(message, PeerMessage | PriorityRegion):
            self._navigation.handle_message(now, source, message)
        if is_region or not isinstance(message, PeerMessage | PriorityRegion):
            super()._handle_message(now, source, message)

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        self._navigation.handle_sensor_frame(now, frame)
        super()._handle_corrected_frame(now, frame)

    def poll(self, now: float) -> None:
        self._navigation.poll(now, self._is_memory_low(now))
        super().poll(now)

    def get_deadline(self) -> float:
        return min(super().get_deadline(), self._navigation.deadline_s)

    def get_memory_bytes(self) -> int:
        return super().get_memory_bytes() + self._navigation.nbytes

    def get_status(self) -> dict[str, Any]:
        return super().get_status() | self._navigation.get_status()

    def _is_memory_low(self, now: float) -> bool:
        return False

    def _make_room(self, now: float) -> None:
        """Free what exceeds the memory limit, which a tablet does not have."""


class _DroneMixin(_NavigationMixin):
    """Adds the briefing. A replica needs a verified pose too, since it finds the passages."""

    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._briefed_views = BriefedViews(self._context, now)

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        self._briefed_views.poll(now)
        super()._handle_corrected_frame(now, frame)

    def get_memory_bytes(self) -> int:
        return super().get_memory_bytes() + self._briefed_views.nbytes


class ExploringScout(_DroneMixin, Scout):
    @cached_property
    def _navigation(self) -> Navigation:
        return Navigation(self._context, self._verification.store, self._make_room)

    @cached_property
    def _floor_client(self) -> FloorClient:
        return FloorClient(self._context)

    def export_evidence(self) -> list[RetainedTile]:
        """End this boot's writes, and return the geometry that the closed logs have not taken."""
        return self._evidence.export_tiles(self._writer.list_unsent_deltas())

    def import_evidence(self, now: float, items: list[RetainedTile]) -> None:
        for item in items:
            self._evidence.import_tile(item)
            self._enforce_memory_limit(now)

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if not isinstance(message, FloorAssignment):
            super()._handle_message(now, source, message)
        elif self._floor_client.accept_assignment(now, message):
            self._verification.read_tiles(message.tiles)
            self._navigation.start_floor_area(message.tiles)

    def poll(self, now: float) -> None:
        if (navigator := self._navigation.navigator) and navigator.needs_floor:
            self._floor_client.request_floor(
                now,
                has_permit=has_permit(self._context),
                is_exploring=navigator.has_exploration,
            )
        super().poll(now)

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        """Frames from the last flight home could not be saved, and would delay what can."""
        if (navigator := self._navigation.navigator) and navigator.has_sortie_ended:
            self._navigation.handle_sensor_frame(now, frame)
        else:
            super()._handle_corrected_frame(now, frame)

    def _is_in_transit(self) -> bool:
        return self._navigation.is_in_transit

    def _is_memory_low(self, now: float) -> bool:
        return self._schedule.is_memory_low(now)

    def _make_room(self, now: float) -> None:
        self._enforce_memory_limit(now)


class ExploringReplica(_DroneMixin, Replica):
    def _awaits_first_frame(self) -> bool:
        navigator = self._navigation.navigator
        return bool(navigator and navigator.is_flying and not self._context.platform.localizer)

    def _make_room(self, now: float) -> None:
        self._enforce_memory_limit()


class ExploringTablet(_NavigationMixin, Tablet):
    def _start_services(self, now: float) -> None:
        super()._start_services(now)
        self._gaps, self._probe_s = MapGaps(self._context.plan), now
        self._floors = FloorDispatcher(self._context.plan)
        self._resurvey = ResurveyProgress(self._context.plan)
        for row in self._store.newest_views.values():
            with suppress(MalformedDataError):
                view = self._context.model.decode_view(row.data, row.quality)
                self._record_view(row.tile, view)
                if self._resurvey.is_active:  # Its next view is no growth of the map.
                    self._feed.permits.record_area(row.tile, view.evidence)

    def poll(self, now: float) -> None:
        if self._store.is_loaded:
            unseen_tiles = self._resurvey.pop_due_tiles(now, self._times)
            if self._resurvey.is_active:
                self._feed.permits.postpone_permit(now)
            if self._is_directing:
                self._add_survey_tasks(now, unseen_tiles)
        super().poll(now)

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if not isinstance(message, FloorRequest):
            super()._handle_message(now, source, message)
        elif self._store.is_loaded:
            assignment = self._floors.assign_floor(now, source, message)
            self._context.send_message(now, source, assignment, TrafficClass.CONTROL, key="floor")

    def _add_survey_tasks(self, now: float, unseen_tiles: list[int]) -> None:
        tiles = self._gaps.pop_due_tiles(now, partial(self._has_shard_contact, now))
        tiles = [t for t in dict.fromkeys(tiles + unseen_tiles) if self._resurvey.is_in_region[t]]
        urgent_tiles = {t for t in tiles if self._gaps.has_changed(now, t)}.union(unseen_tiles)
        self._regions.add_tasks(now, [t for t in tiles if t in urgent_tiles])
        self._regions.add_tasks(now, [t for t in tiles if t not in urgent_tiles], is_optional=True)
        if now >= self._probe_s and not self._regions.has_tasks:
            self._probe_s = now + _PROBE_INTERVAL_S
            self._regions.add_tasks(now, self._list_probe_tiles(now)[:1])

    def _has_shard_contact(self, now: float, tile: int) -> bool:
        contact_at = self._feed.feeds[self._context.placement.tile_shards[tile]].contact_at
        return contact_at is not None and now - contact_at < self._layout.silence_timeout_s

    def _list_probe_tiles(self, now: float) -> list[int]:
        status = self._store.status
        return list_probe_tiles(self._layout, status, now) if status else []

    def _record_view(self, tile: int, view: TileView) -> None:
        if name := self._views.get_name(tile):
            self._gaps.record_epoch(tile, get_epoch(name.version))
        self._gaps.record_cells(tile, view.cells)
        if self._resurvey.is_in_region[tile]:
            self._floors.record_view(tile, view)
