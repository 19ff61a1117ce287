"""Merges the tablet's views into a recovered shard, whose log may lack their deltas.

Until a tile's view is merged, the tablet keeps it, and ignores the views of the new epoch.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.nodes.tablet.store import StoredView
from tilemesh.nodes.tablet.tile_times import TileTimes
from tilemesh.nodes.view_cache import ViewCache
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import CodedView, DeltaId, RestoredView
from tilemesh.protocol.mission import TABLET_ID
from tilemesh.protocol.versions import get_epoch, remove_epoch, replace_epoch
from tilemesh.replication.wire import (
    MAX_RESTORE_COUNT,
    RESTORE_BATCH_BYTES,
    RestoreReply,
    RestoreRequest,
)

_TIMEOUT_S: Final = 5.0


def find_held_epoch(views: ViewCache, tiles: Iterable[int]) -> int:
    names = filter(None, map(views.get_name, tiles))
    return get_epoch(max((name.version for name in names), default=0))


@dataclass
class _ShardQueue:
    commands: dict[int, RestoredView] = field(default_factory=dict)
    """By tile."""
    epoch: int = 0
    request: RestoreRequest | None = None
    retry_s: float = -math.inf


class ViewRestorer:
    def __init__(self, context: NodeContext, directory: ShardDirectory, views: ViewCache) -> None:
        self._context = context
        self._directory = directory
        self._views = views
        self._queues: dict[int, _ShardQueue] = defaultdict(_ShardQueue)
        self._merged_versions: dict[int, tuple[int, int]] = {}
        """By tile, an epoch, and the version from which its log includes the held view."""
        self._observed_s: dict[int, int] = {}

    def record_observation_time(self, tile: int, observed_s: float) -> None:
        """Record that the held view of `tile` has no evidence from after `observed_s`."""
        self._observed_s[tile] = int(max(observed_s, 0))

    def load_observation_times(
        self, rows: Iterable[StoredView], times: TileTimes, stored_at: float
    ) -> None:
        """A view can arrive long after its observation, so `times` has a tighter bound if later."""
        for row in rows:
            evidence_at = times.get_evidence_time(row.tile) if row.t <= stored_at else 0
            self.record_observation_time(row.tile, min(row.t, evidence_at or math.inf))

    def list_deferred_tiles(self) -> list[int]:
        return [tile for queue in self._queues.values() for tile in queue.commands]

    def defer_view(self, coded: CodedView) -> bool:
        """Return whether `coded` may lack content of the held view, which is then merged first."""
        tile, epoch = coded.tile, get_epoch(coded.version)
        held = self._views.get_entry(tile)
        if held is None or get_epoch(held.name.version) >= epoch:
            return False
        if held.name.digest == coded.digest or not remove_epoch(held.name.version):
            return False
        merged_epoch, merged_version = self._merged_versions.get(tile, (0, 0))
        if merged_epoch >= epoch:
            return coded.version < max(merged_version, replace_epoch(0, merged_epoch))
        queue = self._queues[self._context.placement.tile_shards[tile]]
        if epoch > queue.epoch:  # A leader ignores a request of another epoch.
            queue.epoch, queue.request, queue.retry_s = epoch, None, -math.inf
        version, observed_s = held.name.version, self._observed_s.get(tile)
        delta_id, model_hash = DeltaId(TABLET_ID, tile, version), self._context.model.model_hash
        queue.commands[tile] = RestoredView(
            delta_id,
            tile,
            version,
            held.name.quality,
            0,
            model_hash,
            held.data,
            observed_s,
            compares_verdicts=True,
        )
        return True

    def poll(self, now: float) -> None:
        for shard, queue in self._queues.items():
            if queue.commands and now >= queue.retry_s:
                queue.request = queue.request or self._create_request(shard, queue)
                queue.retry_s = now + _TIMEOUT_S * self._context.mesh.get_retry_factor()
                target, key = self._directory.get_route(shard).target, ("restore", shard)
                self._context.send_message(now, target, queue.request, TrafficClass.DELTA, key=key)

    def handle_reply(self, reply: RestoreReply) -> list[int]:
        """Return the tiles whose views the leader must send again."""
        queue = self._queues[reply.shard]
        request = queue.request
        if request is None or not request.is_answered_by(reply):
            return []
        queue.request, queue.retry_s = None, -math.inf
        for command, version in zip(request.commands, reply.versions, strict=True):
            del queue.commands[command.tile]
            self._merged_versions[command.tile] = request.epoch, version
        return [command.tile for command in request.commands]

    def _create_request(self, shard: int, queue: _ShardQueue) -> RestoreRequest:
        commands, size_bytes = list[RestoredView](), 0
        for command in queue.commands.values():
            commands.append(command)
            size_bytes += command.payload_bytes
            if size_bytes >= RESTORE_BATCH_BYTES or len(commands) == MAX_RESTORE_COUNT:
                break
        request_id = self._context.platform.random.getrandbits(32)
        return RestoreRequest(shard, request_id, queue.epoch, (), tuple(commands))
