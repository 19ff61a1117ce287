"""Heartbeats: one per pair of replicas, however many shards they share."""

import math
from collections.abc import Iterable
from typing import Final

from tilemesh.protocol.hardware import TrafficClass
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.group import Group
from tilemesh.replication.wire import Heartbeat

_HEARTBEAT_INTERVAL_S: Final = 4.0
_IDLE_LEADER_INTERVAL_S: Final = 1.4
"""A leader is heard at least this often, since followers count on frames to detect its crash."""
_PING_SILENCE_S: Final = 2.0
_PING_INTERVAL_S: Final = 0.45
_GROUPING_SHARE: Final = 0.6
"""A peer joins another's transmission once this share of its interval has passed."""


class Heartbeats:
    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self.has_disk_failure = False

    def record_heartbeat(
        self, now: float, source: int, heartbeat: Heartbeat, groups: Iterable[Group]
    ) -> None:
        peer = self._context.peers[source]
        peer.load = heartbeat.load_percent / 100
        is_failed = heartbeat.has_disk_failure
        peer.disk_failure_s = min(peer.disk_failure_s, now) if is_failed else math.inf
        if heartbeat.requests_reply:
            self._send_heartbeat(now, [source], groups, requests_reply=False)

    def send_heartbeats(self, now: float, groups: list[Group]) -> None:
        peers = self._context.peers
        overdue_shares: dict[int, float] = {}
        silent_leaders = set()
        for group in groups:
            if not group.is_member:
                continue
            for replica in group.list_members():
                if replica == self._context.node_id:
                    continue
                peer = peers[replica]
                share = (now - peer.heartbeat_sent_s) / _HEARTBEAT_INTERVAL_S
                if group.leader and peers.get_silence_s(now, replica) < 2 * _HEARTBEAT_INTERVAL_S:
                    share = max(share, (now - peer.sent_s) / _IDLE_LEADER_INTERVAL_S)
                overdue_shares[replica] = max(share, overdue_shares.get(replica, 0.0))
            if group.follower and self._needs_ping(now, group.follower.leader):
                silent_leaders.add(group.follower.leader)
        if silent_leaders:
            self._send_heartbeat(now, sorted(silent_leaders), groups, requests_reply=True)
        if any(share >= 1 for share in overdue_shares.values()):
            due = [replica for replica, share in overdue_shares.items() if share >= _GROUPING_SHARE]
            self._send_heartbeat(now, due, groups, requests_reply=False)

    def _needs_ping(self, now: float, leader: int) -> bool:
        peers = self._context.peers
        silence_s = peers.get_silence_s(now, leader)
        return (
            _PING_SILENCE_S < silence_s < peers.get_silence_timeout_s(leader)
            and now - peers[leader].heartbeat_sent_s > _PING_INTERVAL_S
        )

    def _send_heartbeat(
        self, now: float, replicas: list[int], groups: Iterable[Group], *, requests_reply: bool
    ) -> None:
        context = self._context
        leading, following = [], []
        for group in groups:
            if group.leader:
                leading.append((group.log.shard, group.log.term, tuple(group.leader.followers)))
            elif group.is_member and group.has_leader_contact(now):
                following.append((group.log.shard, group.log.term))
        heartbeat = Heartbeat(
            tuple(leading),
            tuple(following),
            round(100 * context.mesh.get_load()),
            self.has_disk_failure,
            requests_reply,
        )
        for replica in replicas:
            context.peers[replica].heartbeat_sent_s = now
        context.multicast_message(replicas, heartbeat, TrafficClass.CONTROL)
