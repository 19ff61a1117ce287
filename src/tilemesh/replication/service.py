"""The replication service of one boot of one replica.

Handlers only write to the open transaction and queue messages; `poll` syncs and then sends.
Any disk error restarts the service from what is synced, as a crash would: it verifies and
repairs its records, and recovers from its peers.
"""

import math
import sqlite3
from collections.abc import Callable, Iterator
from typing import Any, Final, NamedTuple

import msgspec
from msgspec.structs import replace

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.scene_model import SceneModel
from tilemesh.network.mesh import Mesh
from tilemesh.protocol.hardware import Platform, TrafficClass
from tilemesh.protocol.messages import Message, Redirect
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.versions import remove_epoch
from tilemesh.replication.archive.messages import (
    ArchiveBacklog,
    ArchiveConfirmation,
    ArchiveRequest,
)
from tilemesh.replication.checkpoint.records import CheckpointMessage
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.log import DivergedLogError
from tilemesh.replication.raft.messages import (
    Append,
    GroupMessage,
    Heartbeat,
    PeerState,
    Probe,
    TransferLeadership,
    VoteRequest,
)
from tilemesh.replication.registers.holder import Holder
from tilemesh.replication.registers.messages import RegisterRequest
from tilemesh.replication.sharding.gap_repair import LogRepairedError
from tilemesh.replication.sharding.placement import LOCAL_DISTANCE, estimate_distance, rank_leaders
from tilemesh.replication.sharding.shard import ClientMessage, Shard
from tilemesh.replication.storage import archives, store
from tilemesh.replication.storage.disk_opener import DiskOpener
from tilemesh.replication.storage.failures import DATABASE_ERRORS
from tilemesh.replication.storage.scrubber import Scrubber
from tilemesh.replication.storage.tiles import TileStore
from tilemesh.replication.validation import is_valid_peer_message
from tilemesh.replication.wire import (
    CopyQuery,
    DiskFailure,
    ForceRecovery,
    RestoreReply,
    RestoreRequest,
    encode_message,
)

_IDLE_TICK_S: Final = 0.5
_BUSY_TICK_S: Final = 0.2
_REOPEN_DELAY_S: Final = 1.0
_WRITE_RETRY_DELAY_S: Final = 10.0
"""A replica that cannot write ignores entries meanwhile, and so can help others recover."""
_FIXED_BYTES: Final = 112_640 + 80_000 + 8192
"""SQLite's heap with a 32 kB page cache; statements, the compressor and a state in use; and the
buffers with which the redo log is written and scrubbed.
"""
_OPEN_STEP_BYTES: Final = 1_000_000
"""Read or written in one call while the disk is opened."""
_OPEN_OPERATIONS_PER_BYTE: Final = 4
_COUNTERS: Final = ("applied", "refused", "duplicates_suppressed", "elections", "replacements")


class ShardInfo(NamedTuple):
    readable: bool
    connected: bool
    """Able to commit, or in sync with a leader."""
    leader: int | None
    members: tuple[int, ...]
    applied_index: int
    """Offset by the epoch; see `protocol.versions`."""
    is_withholding: bool = False
    """This replica leads and commits, but does not acknowledge; see `admission.spread`."""
    term: int = 0
    is_out_of_flash: bool = False
    """This replica leads and serves reads, but takes no delta."""


class ReplicationService:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        platform: Platform,
        model: SceneModel,
        mesh: Mesh,
        now: float,
    ) -> None:
        self._context = ReplicaContext(node_id, plan, platform, mesh)
        self._platform = platform
        self._model = model
        self._holder = Holder(self._context, now)
        self._tiles = TileStore(plan, platform, model)
        self._scrubber = Scrubber(self._context, now)
        self._shards: dict[int, Shard] = {}
        self._touched_shards: dict[int, Shard] = {}
        self._changed_tiles: set[int] = set()
        self._tick_s = self._deadline_s = now
        self._write_failure_s = -math.inf
        self._shard_bytes = 0
        self._is_open = False
        self._open_steps: Iterator[int] | None = None
        self._diverged_shard: int | None = None
        self._now = now
        try:
            self._open_disk()
        except DATABASE_ERRORS as error:
            self._handle_disk_error(now, error)

    def handle_message(self, now: float, source: int, message: Message) -> None:
        """The driver calls `poll` afterwards, which sends the replies."""
        if not self._is_open:
            if isinstance(message, Append | Heartbeat | Probe | VoteRequest):
                # The answer promises nothing, so it needs no sync.
                payload = encode_message(DiskFailure(message.group, message.term))
                self._context.mesh.send(now, source, payload, TrafficClass.CONTROL)
            return
        self._now = self._deadline_s = now
        plan = self._context.plan
        try:
            if isinstance(message, ClientMessage):
                self._handle_request(now, source, message)
            elif isinstance(message, GroupMessage):
                self._handle_peer_message(now, source, message)
            elif isinstance(message, RegisterRequest):
                self._holder.handle_request(now, source, message, can_store=self._can_store(now))
            elif isinstance(message, RestoreRequest | RestoreReply):
                if plan.get_role(source) != "scout" and message.shard in self._shards:
                    shard = self._touched_shards[message.shard] = self._shards[message.shard]
                    shard.handle_restore(now, source, message)
            elif isinstance(message, CheckpointMessage):
                self._context.checkpoint.handle_message(now, source, message)
            elif source in plan.tablet_ids:
                self._handle_operator_message(now, source, message)
        except (*DATABASE_ERRORS, DivergedLogError, LogRepairedError) as error:
            self._handle_disk_error(now, error)

    def poll(self, now: float) -> None:
        self._now = now
        if now < self._deadline_s:
            return
        try:
            if not self._is_open:
                if self._open_steps is None:
                    self._context.restart_transaction()
                self._open_disk()
                if not self._is_open:
                    return
            if now >= self._tick_s:
                self._run_timers(now)
            self._advance_shards(now)
            self._context.flush(now)
            self._context.release_snapshot()
            shard_bytes = sum(shard.nbytes for shard in self._shards.values())
            self._shard_bytes = shard_bytes + self._context.detector.nbytes
        except DATABASE_ERRORS as error:
            self._handle_disk_error(now, error)

    def get_deadline(self) -> float:
        return self._deadline_s

    def get_memory_bytes(self) -> int:
        return (
            _FIXED_BYTES + self._tiles.nbytes + self._shard_bytes + self._context.checkpoint.nbytes
        )

    @property
    def cache_bytes(self) -> int:
        return self._tiles.cache_bytes

    def resize_caches(self, free_bytes: int) -> None:
        self._tiles.resize_caches(free_bytes)

    def limit_admission(self, *, is_memory_low: bool) -> None:
        """While memory is low, each shard tracks only a few writers, and the others retry."""
        self._context.is_memory_low = is_memory_low

    def get_status(self) -> dict[str, Any]:
        context = self._context
        return {
            **dict.fromkeys(_COUNTERS, 0),
            **context.counters,
            "is_flash_low": context.is_flash_low,
            "peak_writers": context.peak_writer_count,
            "longest_wait_s": round(context.longest_wait_s, 3),
            **self._get_recovery_status(),
            "leading": {
                shard_id: shard.count_recent_deltas(self._now)
                for shard_id, shard in self._shards.items()
                if shard.group.leader
            },
            "shards": {
                shard_id: {
                    "members": list(shard.log.configuration.members),
                    "in_sync": list(shard.log.configuration.in_sync),
                    "voters": shard.log.configuration.list_voter_ids(),
                    "configuration": list(shard.log.configuration.version),
                    "connected": shard.group.is_connected(self._now),
                    "role": "leader" if shard.group.leader else "follower",
                    "dormant": shard.group.is_dormant,
                    "recovering": shard.group.is_recovering,
                    "withholding": shard.is_withholding,
                    "out_of_flash": shard.is_out_of_flash,
                    "commit_index": shard.log.commit_index,
                    "applied_index": shard.log.record.applied_index,
                }
                for shard_id, shard in self._shards.items()
                if shard.group.is_member
            },
        }

    def _get_recovery_status(self) -> dict[str, Any]:
        """Return what tells whether the superseded logs of a recovery are restored."""
        shards, get_tiles = self._shards.items(), self._context.placement.get_tiles
        recovered_ids = (
            n
            for n, shard in shards
            if shard.group.leader and shard.log.epoch > self._context.plan.sortie.first_epoch
        )
        return {
            "is_restoring": any(shard.is_restoring for _, shard in shards),
            "log_epochs": {
                shard_id: shard.log.epoch
                for shard_id, shard in shards
                if shard.log.last_index or shard.log.archive_count
            },
            "recovered_versions": [
                (tile, version)
                for shard_id in recovered_ids
                for tile in get_tiles(shard_id)
                if remove_epoch(version := self._tiles.versions[tile])
            ],
        }

    def list_led_shards(self) -> list[int]:
        return [shard_id for shard_id, shard in self._shards.items() if shard.group.leader]

    def confirm_index(self, shard_id: int, callback: Callable[[int], None]) -> bool:
        """Call back with an index that includes every apply before this call.

        Return False if this replica does not lead the shard, or has too many such calls waiting.
        """
        shard = self._shards.get(shard_id)
        if shard is None or (leader := shard.group.leader) is None:
            return False
        self._touched_shards[shard_id], self._deadline_s = shard, self._now
        log = shard.log
        return leader.confirm_index(leader.max_read_index, lambda _: callback(log.client_index))

    def get_shard_info(self, now: float, shard_id: int) -> ShardInfo | None:
        """Return None unless this replica is a member of the shard."""
        shard = self._shards.get(shard_id)
        if shard is None or not shard.group.is_member:
            return None
        group = shard.group
        return ShardInfo(
            shard.is_readable,
            group.is_connected(now),
            group.get_live_leader(now),
            shard.log.configuration.members,
            shard.log.client_index,
            shard.is_withholding,
            shard.log.term,
            shard.is_out_of_flash,
        )

    def create_redirect(self, shard_id: int) -> Redirect:
        if shard := self._shards.get(shard_id):
            return shard.create_redirect(self._now)
        context = self._context
        members, center = context.placement.members[shard_id], context.placement.centers[shard_id]
        guesses = [
            relay.node_id
            for relay in rank_leaders(context.plan, center, context.mesh.list_relays())[:1]
            if estimate_distance(context.plan, center, relay.position) < LOCAL_DISTANCE
        ]
        reachable = (n for n in (*guesses, members[0]) if context.mesh.estimate_cost(n) < math.inf)
        return Redirect(shard_id, next(reachable, None), members)

    def get_restoration_mask(self, now: float, shard_id: int) -> int:
        """Return a bit set over the shard's tiles: those whose restoration is pending."""
        shard = self._shards.get(shard_id)
        return shard.pending_restorations.get_tile_mask(now) if shard else 0

    def measure_archive_backlog(self, shard_id: int) -> ArchiveBacklog | None:
        shard = self._shards.get(shard_id)
        return shard.archive_server.measure_backlog() if shard else None

    def get_tile_version(self, tile: int) -> int:
        return self._tiles.versions[tile]

    def load_state(self, tile: int, version: int | None = None) -> TileState | None:
        """Return a committed state, or None if the shard is not readable or `version` is gone."""
        version = self._tiles.versions[tile] if version is None else version
        if self._is_readable(tile) and self._tiles.has_version(tile, version):
            try:
                return self._tiles.load_state(tile, version)
            except DATABASE_ERRORS as error:
                self._handle_disk_error(self._now, error)
        return None

    def pop_changed_tiles(self) -> list[int]:
        if not self._changed_tiles:
            return []
        tiles, self._changed_tiles = sorted(self._changed_tiles), set()
        return tiles

    def is_disk_failing(self, now: float) -> bool:
        """Return whether the disk is closed or low on flash, or a recent write has failed."""
        has_failed = now - self._write_failure_s < 3 * _WRITE_RETRY_DELAY_S
        return not self._is_open or has_failed or self._context.is_flash_low

    def _can_store(self, now: float) -> bool:
        return now - self._write_failure_s >= _WRITE_RETRY_DELAY_S

    def _is_readable(self, tile: int) -> bool:
        shard = self._shards.get(self._context.placement.tile_shards[tile])
        return shard is not None and shard.is_readable

    def _handle_request(self, now: float, client: int, request: ClientMessage) -> None:
        tile_shards = self._context.placement.tile_shards
        if request.tile >= len(tile_shards):
            self._context.counters["invalid_messages"] += 1
            return
        shard_id = tile_shards[request.tile]
        if shard := self._shards.get(shard_id):
            shard.handle_request(now, client, request)
            self._touched_shards[shard_id] = shard
        else:
            redirect = self.create_redirect(shard_id)
            self._context.send_message(client, redirect, key=("redirect", shard_id))

    def _handle_operator_message(self, now: float, tablet_id: int, message: Message) -> None:
        if isinstance(message, CopyQuery) and (shard := self._shards.get(message.shard)):
            shard.group.record_client_epoch(now, message.epoch)
            self._context.send_message(
                tablet_id, shard.create_report(), key=("copy", message.shard)
            )
        elif isinstance(message, ArchiveRequest) and (shard := self._shards.get(message.shard)):
            shard.archive_server.handle_request(now, tablet_id, message)
            self._touched_shards[message.shard] = shard
        elif isinstance(message, ArchiveConfirmation) and message.shard in self._shards:
            for end in message.ends:
                self._shards[message.shard].archive_server.record_end(end)
        elif isinstance(message, ForceRecovery):
            self._handle_recovery(now, message)

    def _handle_recovery(self, now: float, recovery: ForceRecovery) -> None:
        if shard := self._shards.get(recovery.report.shard):
            shard.handle_recovery(now, recovery)
            self._touched_shards[recovery.report.shard] = shard

    def _poll_local_recoveries(self, now: float) -> None:
        if payload := self._platform.disk.pop_recovery_request():
            try:
                for recovery in msgspec.msgpack.decode(payload, type=list[ForceRecovery]):
                    self._handle_recovery(now, recovery)
            except msgspec.DecodeError:
                self._context.counters["invalid_messages"] += 1

    def _handle_peer_message(self, now: float, source: int, message: GroupMessage) -> None:
        shard = self._shards.get(message.group)
        if not is_valid_peer_message(self._context, source, message):
            self._context.counters["invalid_messages"] += 1
            return
        self._context.detector.record_message(now, source, isinstance(message, DiskFailure))
        self._context.can_store = self._can_store(now)
        if isinstance(message, Append) and not self._context.can_store:
            message = replace(message, entries=())
        if shard is None and isinstance(message, Append | Heartbeat | VoteRequest):
            shard = self._open_shard(now, message.group)
        if shard:
            shard.handle_peer_message(now, source, message)
            self._touched_shards[message.group] = shard
        elif isinstance(message, Probe):  # The sender may follow an earlier incarnation.
            configuration = self._context.placement.create_configuration(message.group)
            state = PeerState(message.group, message.term, configuration)
            self._context.send_message(source, state, key=("state", message.group))

    def _advance_shards(self, now: float) -> None:
        """On a busy radio, the first shard with more to compute ends the call and goes last."""
        self._deadline_s = self._tick_s
        for shard_id in list(self._touched_shards):
            shard = self._touched_shards.pop(shard_id)
            due_s = shard.advance(now, self._changed_tiles)
            if due_s < self._tick_s:
                self._touched_shards[shard_id] = shard
                self._deadline_s = min(self._deadline_s, due_s)
            if due_s <= now and self._context.is_radio_busy():
                return

    def _run_timers(self, now: float) -> None:
        self._holder.run_timer(now)
        self._context.checkpoint.poll(now)
        self._poll_local_recoveries(now)
        shards = self._shards.values()
        for shard in shards:
            shard.run_timers(now)
        self._scrubber.verify_next_records(now, (shard.log for shard in shards))
        self._touched_shards.update(self._shards)
        self._context.measure_flash_ratio(sum(s.log.estimate_bytes_after(0) for s in shards))
        self._context.led_count = max(1, sum(shard.group.leader is not None for shard in shards))
        is_busy = any(shard.has_writers or shard.group.is_leader_overdue for shard in shards)
        self._tick_s = now + (_BUSY_TICK_S if is_busy else _IDLE_TICK_S)

    def _open_disk(self) -> None:
        """Do the next part of the work, so that a long log does not block the node."""
        self._open_steps, byte_count = self._open_steps or self._run_open_steps(), 0
        for size_bytes in self._open_steps:
            byte_count += size_bytes
            if byte_count >= _OPEN_STEP_BYTES:
                break
        else:
            self._is_open, self._diverged_shard, self._open_steps = True, None, None
        self._context.charge_operations(_OPEN_OPERATIONS_PER_BYTE * byte_count)

    def _run_open_steps(self) -> Iterator[int]:
        """A shard of the initial placement that the disk lacks starts with lost state."""
        context = self._context
        opener = DiskOpener(
            self._platform.disk, context.node_id, context.plan, context.nonce, context.counters
        )
        yield from opener.run_steps()
        database = context.database
        if self._diverged_shard is not None:
            archives.archive_log(database, self._diverged_shard)
        shard_ids = {*context.placement.list_shards(context.node_id), *store.list_shards(database)}
        for shard_id in sorted(shard_ids | archives.list_logged_shards(database)):
            if 0 <= shard_id < len(context.placement.members):
                self._open_shard(self._now, shard_id)
        context.sync_disk()

    def _open_shard(self, now: float, shard_id: int) -> Shard:
        self._shards[shard_id] = Shard(self._context, shard_id, self._tiles, self._model, now)
        return self._shards[shard_id]

    def _hand_over_shards(self, now: float) -> None:
        """The peers still hear this radio. The messages need no sync: they promise nothing."""
        for shard_id, shard in self._shards.items():
            successors = set(shard.log.configuration.in_sync) - {self._context.node_id}
            if shard.group.leader and successors:
                payload = encode_message(TransferLeadership(shard_id, shard.log.term))
                self._context.mesh.send(now, min(successors), payload, TrafficClass.CONTROL)
            elif follower := shard.group.follower:
                payload = encode_message(DiskFailure(shard_id, shard.log.term))
                self._context.mesh.send(now, follower.leader, payload, TrafficClass.CONTROL)

    def _handle_disk_error(self, now: float, error: Exception) -> None:
        context = self._context
        context.counters["disk_errors"] += 1
        was_open, self._is_open, self._open_steps = self._is_open, False, None
        self._hand_over_shards(now)
        self._shards, self._touched_shards, self._changed_tiles = {}, {}, set()
        self._tiles = TileStore(context.plan, self._platform, self._model)
        self._scrubber = Scrubber(context, now)
        context.discard_unsynced()
        if isinstance(error, DivergedLogError):
            self._diverged_shard = error.group
            context.counters["diverged_logs"] += 1
        # A disk that opens after failed attempts has changed, so they add no delay.
        if was_open and isinstance(error, sqlite3.OperationalError):
            self._write_failure_s = now
        self._tick_s = self._deadline_s = now + _REOPEN_DELAY_S
