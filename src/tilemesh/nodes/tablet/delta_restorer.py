"""Offers archived deltas to the leaders of their shards, whose outcome records apply each once.

A delta travels with its base, which is several times its size. So the leader is first asked which
ones it lacks: another tablet, a replica or an earlier boot may have restored them.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Container
from dataclasses import dataclass, field
from itertools import islice, takewhile
from typing import Final

from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.shard_directory import ShardDirectory
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import DeltaId, Restored
from tilemesh.protocol.versions import get_epoch
from tilemesh.replication.wire import (
    MAX_RESTORE_COUNT,
    RestoreReply,
    RestoreRequest,
)

_MIN_TIMEOUT_S: Final = 4.0
_BATCH_BYTES: Final = 4000
"""A request takes no further command once its payloads have this size."""


@dataclass(slots=True)
class _Offer:
    command: Restored
    source_epoch: int
    """See `RestoreRequest`."""


@dataclass(slots=True)
class _ShardQueue:
    retries: RetrySchedule
    unchecked: deque[_Offer] = field(default_factory=deque)
    missing: deque[_Offer] = field(default_factory=deque)
    request: RestoreRequest | None = None
    delta_ids: set[DeltaId] = field(default_factory=set)
    """Of the queued and the finished offers."""


class DeltaRestorer:
    def __init__(self, context: NodeContext, directory: ShardDirectory) -> None:
        self._context, self._directory = context, directory
        timers = RequestTimers(context.mesh, _MIN_TIMEOUT_S)
        self._queues = defaultdict[int, _ShardQueue](lambda: _ShardQueue(RetrySchedule(timers)))
        """By shard."""
        self.pending_counts: Counter[int] = Counter()
        """By tile that has queued deltas."""

    def get_epoch(self, shard: int) -> int:
        """Return the latest epoch of which a leader has reported."""
        return get_epoch(self._directory.get_route(shard).min_index or 0)

    def get_offered_ids(self, shard: int) -> Container[DeltaId]:
        return self._queues[shard].delta_ids

    def add_delta(self, command: Restored, source_epoch: int) -> None:
        queue = self._queues[self._context.placement.tile_shards[command.tile]]
        queue.delta_ids.add(command.delta_id)
        queue.unchecked.append(_Offer(command, source_epoch))
        self.pending_counts[command.tile] += 1

    def clear_shard(self, shard: int) -> None:
        """Forget its offers and their answers, which a new epoch voids."""
        if queue := self._queues.pop(shard, None):
            self.pending_counts -= Counter(o.command.tile for o in queue.unchecked + queue.missing)

    def poll(self, now: float) -> None:
        for shard, queue in self._queues.items():
            if (queue.unchecked or queue.missing) and now >= queue.retries.due_at:
                self._send_request(now, shard, queue)

    def handle_reply(self, now: float, reply: RestoreReply) -> list[tuple[int, int]]:
        """Return the tile and the version of each finished delta. A refused one has version 0."""
        queue, results = self._queues.get(reply.shard), list[tuple[int, int]]()
        if not (queue and (request := queue.request) and request.is_answered_by(reply)):
            return results
        queue.request = None
        queue.retries.record_reply(now)
        for version in reply.versions:
            offer = (queue.missing if request.commands else queue.unchecked).popleft()
            if version or request.commands:
                self.pending_counts -= {offer.command.tile: 1}
                results.append((offer.command.tile, version))
            else:
                queue.missing.append(offer)
        if queue.unchecked or queue.missing:
            self._send_request(now, reply.shard, queue)
        return results

    def _send_request(self, now: float, shard: int, queue: _ShardQueue) -> None:
        context, epoch = self._context, self.get_epoch(shard)
        if epoch < context.plan.sortie.first_epoch:
            return  # No leader has reported yet.
        if queue.request is None or queue.request.epoch != epoch:
            queue.request = self._create_request(shard, epoch, queue)
        target, key = self._directory.get_route(shard).target, ("reconcile", shard)
        context.send_message(now, target, queue.request, TrafficClass.CATCH_UP, key=key)
        queue.retries.record_attempt(now, target)

    def _create_request(self, shard: int, epoch: int, queue: _ShardQueue) -> RestoreRequest:
        request_id = self._context.platform.random.getrandbits(32)
        if not queue.missing:
            offers = islice(queue.unchecked, MAX_RESTORE_COUNT)
            delta_ids = tuple(offer.command.delta_id for offer in offers)
            return RestoreRequest(shard, request_id, epoch, delta_ids, ())
        commands, size_bytes, source_epoch = list[Restored](), 0, queue.missing[0].source_epoch
        for offer in takewhile(lambda item: item.source_epoch == source_epoch, queue.missing):
            commands.append(offer.command)
            size_bytes += offer.command.payload_bytes
            if size_bytes >= _BATCH_BYTES or len(commands) == MAX_RESTORE_COUNT:
                break
        return RestoreRequest(shard, request_id, epoch, (), tuple(commands), source_epoch)
