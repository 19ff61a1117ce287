"""Offers the deltas of one replica's superseded logs to the leader of their shard.

A log is superseded if it is archived, or if it ends before the shard's epoch. The restorer asks
which deltas the leader lacks, replays their tiles, and sends each with its base, in the tile's
order. It stores no progress: it starts again after a restart, and in each new epoch, since another
recovery may have dropped the restored deltas. Outcome records make a repetition harmless.

A replay needs about 45 kB, so a replica restores one shard at a time. A shard queues for that once
its leader has answered, and leaves the head of the queue if its leader stops answering.
"""

import bisect
import math
from array import array
from collections.abc import Generator, Iterable
from contextlib import suppress
from itertools import count, islice, takewhile
from typing import Final

from tilemesh.model.scene_model import SceneModel
from tilemesh.network.requests import RequestTimers, RetrySchedule
from tilemesh.protocol.messages import DeltaId, Restored, Submit
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.epochs import get_term_epoch
from tilemesh.replication.raft.messages import Entry
from tilemesh.replication.restore.tile_replay import TileReplay
from tilemesh.replication.storage.archives import list_archives, read_intact_entries
from tilemesh.replication.storage.shard_log import ShardLog
from tilemesh.replication.wire import (
    MAX_RESTORE_COUNT,
    RESTORE_BATCH_BYTES,
    RestoreReply,
    RestoreRequest,
)

_CATCH_UP_DELAY_S: Final = 10.0
"""A member whose log the leader merely extends has usually reached the new epoch by then."""
_MIN_TIMEOUT_S: Final = 4.0
_COMMAND_BYTES: Final = 400

_MAX_ATTEMPT_COUNT: Final = 9
"""Of one request, while another shard is queued."""
_QUEUE_POLL_INTERVAL_S: Final = 1.0
_POLLS_PER_NOTICE: Final = 20
"""A queued shard repeats its pending tiles, or the leader would stop marking them as stale."""
_QUEUED_JOB_BYTES: Final = 1500

_Job = Generator[RestoreRequest | float, None, None]
"""Yields a request, and resumes once that is answered; or the seconds after which to resume."""


class Restorer:
    def __init__(self, context: ReplicaContext, log: ShardLog, model: SceneModel) -> None:
        self._context = context
        self._log = log
        self._model = model
        self._job_key = 0, 0
        """The log's epoch and archive count for which the job was started."""
        self._job: _Job | None = None
        self._job_bytes = 0
        self._request: RestoreRequest | None = None
        self._reply_versions: tuple[int, ...] = ()
        self._batch: list[Restored] = []
        self._uncommitted_ids: list[DeltaId] = []
        """Of `_batch`."""
        self._source_term = 0
        self._pending_mask = 0
        """All tiles of the logs, until the last log has been compared with the leader's."""
        self.retries = RetrySchedule(RequestTimers(context.mesh, _MIN_TIMEOUT_S))
        self.deadline_s = math.inf
        self._leave_queue()

    @property
    def is_idle(self) -> bool:
        """Whether the leader of the log's epoch has been offered every superseded delta."""
        return self._job is None and self._job_key == (self._log.epoch, self._log.archive_count)

    @property
    def _is_active(self) -> bool:
        return self._context.restoration_queue[:1] == [self._log.group]

    @property
    def nbytes(self) -> int:
        if not self._is_active:
            return _QUEUED_JOB_BYTES * (self._job is not None)
        return self._job_bytes + self._count_batch_bytes() + MAX_RESTORE_COUNT * _COMMAND_BYTES

    def poll(self, now: float) -> RestoreRequest | None:
        """Do one step, and return a request if one is to be sent to the leader."""
        job_key = self._log.epoch, self._log.archive_count
        if job_key != self._job_key:
            self.deadline_s = now + _CATCH_UP_DELAY_S * (job_key[1] == self._job_key[1])
            self._job_key = job_key
            self._restart_job()
        if self._job is None or now < self.deadline_s:
            return None
        is_blocking = self._is_active and len(self._context.restoration_queue) > 1
        if is_blocking and self._request and self.retries.attempt_count >= _MAX_ATTEMPT_COUNT:
            self._restart_job()
        step = self._request or next(self._job, math.inf)
        if isinstance(step, RestoreRequest):
            self._request = step
        else:
            self._job, self.deadline_s = self._job if step < math.inf else None, now + step
        return self._request

    def record_attempt(self, now: float, destination: int) -> None:
        """The request that `poll` has returned is being sent."""
        self.retries.record_attempt(now, destination)
        self.deadline_s = self.retries.due_at

    def handle_reply(self, now: float, reply: RestoreReply) -> None:
        if self._request and self._request.is_answered_by(reply):
            self._request, self._reply_versions = None, reply.versions
            self.retries.record_reply(now)
            self.deadline_s = now

    def _restart_job(self) -> None:
        self._job, self._request = self._restore_logs(), None
        self._leave_queue()

    def _leave_queue(self) -> None:
        self._batch, self._uncommitted_ids, self._job_bytes = [], [], 0
        with suppress(ValueError):
            self._context.restoration_queue.remove(self._log.group)

    def _restore_logs(self) -> _Job:
        log = self._log
        is_superseded = log.last_index > 0 and get_term_epoch(log.end[0]) < log.epoch
        keys = list_archives(self._context.database, log.group) + [log.group] * is_superseded
        if not keys:
            return
        entries = (e for key in keys for _, e in read_intact_entries(self._context.database, key))
        self._set_pending_tiles(entry.command.tile for entry in entries if entry.command)
        yield from self._await_queue()
        for key in keys:
            yield from self._restore_log(key, is_last=key == keys[-1])
            yield from self._send_batch()
        self._leave_queue()
        self._pending_mask = 0
        yield self._create_request((), ())

    def _await_queue(self) -> _Job:
        yield self._create_request((), ())
        self._context.restoration_queue.append(self._log.group)
        for poll_count in takewhile(lambda _: not self._is_active, count(1)):
            is_due = poll_count % _POLLS_PER_NOTICE == 0
            yield self._create_request((), ()) if is_due else _QUEUE_POLL_INTERVAL_S

    def _set_pending_tiles(self, pending_tiles: Iterable[int]) -> None:
        tiles = self._context.placement.get_tiles(self._log.group)
        self._pending_mask = sum(1 << bisect.bisect_left(tiles, t) for t in set(pending_tiles))

    def _restore_log(self, key: int, *, is_last: bool) -> _Job:
        log, last_term = self._log, 0
        commit_indices = log.record.archive_commit_indices | {log.group: log.commit_index}
        entry_tiles, epochs, incomplete_tiles = array("i"), {0}, set[int]()
        is_missing = bytearray()
        """Like `entry_tiles`, by index - 1."""
        while entries := self._read_entries(key, len(entry_tiles) + 1, MAX_RESTORE_COUNT):
            delta_ids = tuple(entry.command.delta_id for entry in entries if entry.command)
            yield self._create_request(delta_ids, ())
            versions = dict(zip(delta_ids, self._reply_versions, strict=True))
            for entry in entries:
                epochs.add(get_term_epoch(last_term := entry.term))
                entry_tiles.append(entry.command.tile if entry.command else -1)
                is_missing.append(bool(entry.command and not versions[entry.command.delta_id]))
                if is_missing[-1]:
                    incomplete_tiles.add(entry_tiles[-1])
            self._job_bytes = 5 * len(entry_tiles) + 80 * len(incomplete_tiles)
        table_bytes, self._source_term = self._job_bytes, last_term
        for tile in sorted(incomplete_tiles):
            if is_last:
                first_tile = self._batch[0].tile if self._batch else tile
                self._set_pending_tiles(other for other in incomplete_tiles if other >= first_tile)
            while not self._context.checkpoint.request_tiles([tile]):
                yield _QUEUE_POLL_INTERVAL_S
            replay = TileReplay(self._model, self._context.plan.max_base_age, epochs)
            replay.load_checkpoint(
                min(epochs - {0}, default=0), self._context.checkpoint.load_state(tile)
            )
            for index in (i for i, other in enumerate(entry_tiles, 1) if other == tile):
                entries = self._read_entries(key, index, 1)
                if not entries or (submit := entries[0].command) is None:
                    break  # The record has become corrupt, so later bases would be wrong.
                is_applied = replay.apply_command(get_term_epoch(entries[0].term), submit)
                if is_applied and is_missing[index - 1]:
                    self._batch.append(replay.attach_base(submit))
                    if index > commit_indices.get(key, math.inf):
                        self._uncommitted_ids.append(submit.delta_id)
                self._job_bytes = table_bytes + replay.nbytes
                is_full = self._count_batch_bytes() >= RESTORE_BATCH_BYTES
                if is_full or len(self._batch) == MAX_RESTORE_COUNT:
                    yield from self._send_batch()
                yield 0.0

    def _read_entries(self, key: int, first_index: int, max_count: int) -> list[Entry[Submit]]:
        """The open log may gain entries of the current epoch, which its leader decides on."""
        log, rows = self._log, self._log.read_intact_entries(key, first_index)
        if key == log.group:
            rows = takewhile(lambda row: get_term_epoch(row[1].term) < log.epoch, rows)
        return [entry for _, entry in islice(rows, max_count)]

    def _send_batch(self) -> _Job:
        if self._batch:
            yield self._create_request((), tuple(self._batch))
            self._batch, self._uncommitted_ids = [], []

    def _count_batch_bytes(self) -> int:
        return sum(command.payload_bytes for command in self._batch)

    def _create_request(
        self, delta_ids: tuple[DeltaId, ...], commands: tuple[Restored, ...]
    ) -> RestoreRequest:
        log, request_id = self._log, self._context.random.getrandbits(32)
        mask = self._pending_mask
        return RestoreRequest(
            log.group,
            request_id,
            log.epoch,
            delta_ids,
            commands,
            get_term_epoch(self._source_term),
            self._source_term,
            tuple(self._uncommitted_ids),
            mask.to_bytes((mask.bit_length() + 7) // 8, "little"),
        )
