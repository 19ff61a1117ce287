"""Recovery after a start, when a replica cannot tell whether its disk is old.

Whatever the replica promised before the start, a second member took part in the same quorum
and remembers it. So the replica asks every other member for its term, and then catches up to
the last index of a leader whose term is at least all of theirs. A learner asks only the
leader, who first has a quorum confirm that it still leads and that the learner is no member.
"""

from typing import Final

from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.log import ShardLog, is_recoverable
from tilemesh.replication.wire import Membership, RecoveryReport, ReportRequest

_FIRST_RETRY_S: Final = 0.75
_MAX_RETRY_S: Final = 3.0


class Recovery:
    def __init__(self, context: ReplicaContext, log: ShardLog, now: float) -> None:
        self._context = context
        self._log = log
        self._reports: dict[int, RecoveryReport] = {}
        self._leader_report: RecoveryReport | None = None
        """The first report of the current leader, so that the target index does not move."""
        self._asked: set[int] = set()
        self._retry_s = _FIRST_RETRY_S
        self._request_s = now

    def handle_report(self, source: int, report: RecoveryReport) -> None:
        """The caller has checked the nonce, and raised its term to that of `report`."""
        self._reports[source] = report
        previous = self._leader_report
        if report.leader_last_index is not None and (
            not previous
            or (report.term, report.is_sufficient) > (previous.term, previous.is_sufficient)
        ):
            self._leader_report = report

    def record_new_leader(self, leader: int) -> None:
        self._asked.discard(leader)

    def send_requests(self, now: float, leader: int | None) -> None:
        """Ask each member as soon as it is known, and all of them again periodically."""
        if now >= self._request_s:
            self._asked.clear()
            self._request_s = now + self._retry_s
            self._retry_s = min(1.5 * self._retry_s, _MAX_RETRY_S)
        log = self._log
        members = self._list_other_members() | (set() if leader is None else {leader})
        for member in sorted(members - self._asked):
            request = ReportRequest(log.shard, log.term, self._context.nonce)
            self._context.send_message(member, request, key=("report_request", log.shard))
        self._asked |= members

    def is_complete(self, match_index: int) -> bool:
        """`match_index` is how far the log is known to match that of the current term's leader."""
        leader = self._leader_report
        if leader is None or leader.term != self._log.term:
            return False
        assert leader.leader_last_index is not None
        return match_index >= leader.leader_last_index and (
            leader.is_sufficient or self._has_heard_every_member()
        )

    def _has_heard_every_member(self) -> bool:
        lost_replicas = [replica for replica, r in self._reports.items() if r.has_lost_state]
        if self._log.record.has_lost_state:
            lost_replicas.append(self._context.node_id)
        return self._list_other_members() <= self._reports.keys() and is_recoverable(
            self._list_memberships(), lost_replicas
        )

    def _list_memberships(self) -> list[Membership]:
        """Return the newest committed membership, and any later one that is pending."""
        known = [self._log.get_memberships(), *(r.memberships for r in self._reports.values())]
        committed = max((memberships[0] for memberships in known), key=lambda m: m.index)
        return [committed, *(each[-1] for each in known if each[-1].index > committed.index)]

    def _list_other_members(self) -> set[int]:
        members = {member for each in self._list_memberships() for member in each.members}
        return members - {self._context.node_id}
