"""Keeps a leader from applying a committed entry that one collapse could destroy.

Every read is answered from applied entries, and followers learn only of commits that their leader
may apply. So no reader sees a version before its copies are spread or a tablet has archived it.
"""

import math
from typing import Final

from tilemesh.replication.admission.spread import is_spread, needs_tablet_copy
from tilemesh.replication.archive.messages import ArchiveNotice
from tilemesh.replication.archive.server import ArchiveServer
from tilemesh.replication.context import ReplicaContext
from tilemesh.replication.raft.leader import Leader
from tilemesh.replication.storage.shard_log import ShardLog

_SPREAD_DELAY_S: Final = 2.0
"""Members in flight often spread within this time, which costs less than the log's transfer."""
_NOTICE_INTERVAL_S: Final = 1.0


class ApplyGate:
    def __init__(
        self, context: ReplicaContext, log: ShardLog, archive_server: ArchiveServer
    ) -> None:
        self._context, self._log, self._archive_server = context, log, archive_server
        self._notice_at = -math.inf

    @property
    def lacks_tablet(self) -> bool:
        """Whether committed entries wait, and no tablet in contact can archive them."""
        is_waiting = self._log.applicable_index < self._log.commit_index
        return is_waiting and not self._archive_server.list_connected_tablets()

    def advance(self, now: float, leader: Leader) -> None:
        """Raise `log.applicable_index`, and ask the tablets for the entries that remain."""
        log, plan = self._log, self._context.plan
        if log.applicable_index == log.commit_index:
            return
        has_spread = is_spread(plan, leader.list_copy_floors(log.commit_index))
        if has_spread and not needs_tablet_copy(plan):
            log.applicable_index = log.commit_index
        while log.applicable_index < log.commit_index and self._is_safe(log.applicable_index + 1):
            log.applicable_index += 1
        if log.applicable_index == log.commit_index:
            return
        if not has_spread:
            leader.withheld_at = min(leader.withheld_at, now)
        if now >= self._notice_at and (has_spread or now - leader.withheld_at >= _SPREAD_DELAY_S):
            self._send_notices(now)

    def _is_safe(self, index: int) -> bool:
        """The first entry of a term has no command, and so creates no version."""
        is_first = self._log.get_term(index) != self._log.get_term(index - 1)
        return is_first or self._archive_server.has_entry(index)

    def _send_notices(self, now: float) -> None:
        context, notice = self._context, ArchiveNotice(self._log.group, self._log.commit_index)
        self._notice_at = now + _NOTICE_INTERVAL_S * context.mesh.get_retry_factor()
        for tablet_id in self._archive_server.list_connected_tablets():
            context.send_message(tablet_id, notice, key=("archive_notice", notice.shard))
