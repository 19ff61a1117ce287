"""The replica: relays frames, holds shards and feeds the tablet."""

from typing import Any, Final

from tilemesh.model.scene_model import WORKING_MEMORY_BYTES
from tilemesh.nodes.alert_messages import AlertReceipt
from tilemesh.nodes.feed_messages import FeedRequest, Sightings
from tilemesh.nodes.mesh_node import MeshNode
from tilemesh.nodes.person_search import PersonSearch
from tilemesh.nodes.point_exchange import OfferTable, PointOffer
from tilemesh.nodes.position_messages import DroneState, PositionBatch
from tilemesh.nodes.replica.conflicts import answer_conflict_query
from tilemesh.nodes.replica.coverage import CoverageServer
from tilemesh.nodes.replica.feed import Feed
from tilemesh.nodes.revalidation_messages import ConflictQuery
from tilemesh.protocol.hardware import Platform, SensorFrame
from tilemesh.protocol.messages import Message, ReadRequest
from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.service import ReplicationService

_MEMORY_MARGIN_BYTES: Final = 90_000
"""For the radio's receive buffer, and the replies that are queued before the next `poll`."""
_QUEUE_MARGIN_BYTES: Final = 60_000
"""The part of that margin which queues may keep."""
_MIN_MEMORY_BYTES: Final = 710_000
_MEMORY_BYTES_PER_SCOUT: Final = 4500
"""A link, queued packets and grant requests."""
_FULL_QUEUE_MEMORY_BYTES: Final = 1_400_000


def estimate_min_memory_bytes(scout_count: int) -> int:
    """Return the need with empty caches and a full radio
    (journal/replication/decisions/replica-damage.md)."""
    return min(_MIN_MEMORY_BYTES + _MEMORY_BYTES_PER_SCOUT * scout_count, _FULL_QUEUE_MEMORY_BYTES)


class Replica(MeshNode):
    def __init__(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> None:
        super().__init__(node_id, plan, platform, now)
        self._service = ReplicationService(
            node_id, plan, self._context.platform, self._context.model, self._mesh, now
        )
        self._feed = Feed(self._context, self._service)
        self._search = PersonSearch(self._context)
        self._offers = OfferTable(self._context)
        self._coverage = CoverageServer(self._context, self._service)
        self._context.reporter.is_impaired = self._service.is_disk_failing
        self._context.reporter.list_statuses = self._feed.list_statuses

    def _handle_message(self, now: float, source: int, message: Message) -> None:
        if isinstance(message, FeedRequest):
            self._feed.handle_request(now, source, message)
        elif isinstance(message, Sightings):
            self._feed.handle_sightings(now, source, message)
        elif isinstance(message, DroneState | PositionBatch):
            self._context.reporter.handle_message(now, source, message)
        elif isinstance(message, PointOffer):
            self._offers.handle_offer(now, source, message)
        elif isinstance(message, AlertReceipt):
            self._search.handle_receipt(source, message)
        elif isinstance(message, ConflictQuery):
            answer_conflict_query(self._context, self._service, now, source, message)
        else:
            self._service.handle_message(now, source, message)
        if isinstance(message, ReadRequest):
            self._coverage.record_request(now, source, message)
        self._enforce_memory_limit()  # One frame can hold dozens of messages.

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        """A replica flies ahead of the scouts, so it reports people. It writes nothing."""
        self._search.add_frame(now, frame)
        self._enforce_memory_limit()

    def _awaits_first_frame(self) -> bool:
        """Return whether the caches must stay empty for a sensor frame of unknown size."""
        return False

    def poll(self, now: float) -> None:
        self._mesh.poll(now)
        self._service.poll(now)
        self._coverage.poll(now)
        self._feed.poll(now)
        self._search.poll(now)
        self._context.reporter.poll(now)
        self._enforce_memory_limit()

    def _enforce_memory_limit(self) -> None:
        """Shrink the tile caches, then the queues."""
        limit_bytes = self._available_memory_bytes - _MEMORY_MARGIN_BYTES
        free_bytes = limit_bytes - self.get_memory_bytes()
        growth_bytes = -limit_bytes if self._awaits_first_frame() else free_bytes
        self._service.resize_caches(growth_bytes)
        if growth_bytes < 0:
            free_bytes = limit_bytes - self.get_memory_bytes()
        queue_bytes = free_bytes + self._service.cache_bytes + _QUEUE_MARGIN_BYTES
        self._mesh.limit_growth(queue_bytes)
        self._service.limit_admission(is_memory_low=queue_bytes < _QUEUE_MARGIN_BYTES / 2)

    def get_deadline(self) -> float:
        return min(
            self._mesh.get_deadline(),
            self._service.get_deadline(),
            self._feed.deadline_s,
            self._search.deadline_s,
            self._context.reporter.deadline_s,
        )

    def get_memory_bytes(self) -> int:
        return (
            WORKING_MEMORY_BYTES
            + self._service.get_memory_bytes()
            + self._feed.nbytes
            + self._coverage.nbytes
            + self._offers.nbytes
            + self._search.nbytes
            + self._context.nbytes
        )

    def get_status(self) -> dict[str, Any]:
        return {
            **super().get_status(),
            **self._service.get_status(),
            "feed": self._feed.get_status(),
            "is_drained": self._feed.is_drained() and self._search.is_drained,
        }
