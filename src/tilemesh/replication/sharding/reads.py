"""Answers reads of one shard from its committed state."""

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.messages import ReadReply, ReadRequest, Unavailable
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.storage.shard_log import ShardLog
from tilemesh.replication.storage.tiles import TileStore


class ReadServer:
    def __init__(self, context: ReplicaContext, log: ShardLog, tiles: TileStore) -> None:
        self._context = context
        self._log = log
        self._tiles = tiles

    def is_servable(self, request: ReadRequest) -> bool:
        """Return whether this replica has applied everything that the reader has seen."""
        return (
            request.min_index is not None
            and self._log.is_epoch_applied
            and request.min_index <= self._log.client_index
            and request.min_version <= self._tiles.versions[request.tile]
        )

    def is_reply_queued(self, reader: int, request: ReadRequest) -> bool:
        return self._context.mesh.is_queued(reader, ("read", request.tile))

    def answer_request(self, reader: int, request: ReadRequest) -> None:
        if not self.is_servable(request):
            send_unavailable(self._context, reader, request)
            return
        view = self._tiles.read_view(request.tile, request.quality, request.held)
        self._context.send_message(
            reader,
            ReadReply(request.request_id, self._log.client_index, view),
            TrafficClass.BASE,
            key=("read", request.tile),
            priority=2 if request.write_priority else 1,
        )


def send_unavailable(
    context: ReplicaContext, reader: int, request: ReadRequest, *, is_queued: bool = False
) -> None:
    message = Unavailable(request.request_id, is_queued)
    context.send_message(reader, message, key=("unavailable", request.tile), priority=1)
