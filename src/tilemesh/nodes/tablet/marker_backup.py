"""Keeps the operator's markers on replicas, and fetches those that the tablet has lost.

The tablet learns what a replica holds only from its digest. If that matches no set that the tablet
expects, it reads all of that replica's records. A record counts as copied once a write quorum has
it, so a restarted tablet has every such record once fewer replicas than that quorum are unread.
"""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from tilemesh.network.mesh import Relay
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.marker_messages import (
    SUMMARY_INTERVAL_S,
    MarkerRecord,
    MarkerRequest,
    MarkerSummary,
    RecordSet,
    compute_digest,
    take_page,
)
from tilemesh.protocol.mission import TABLET_ID

_MIN_COPY_COUNT: Final = 3
_REPLICAS_PER_COPY: Final = 4
"""With more copies, a restarted tablet can do without the answers of more destroyed replicas."""
_EMPTY_DIGEST: Final = compute_digest(())
_RETRY_INTERVAL_S: Final = 2.0
_HOLDER_TIMEOUT_S: Final = 4 * SUMMARY_INTERVAL_S
_STORE_DELAY_S: Final = 1.5
"""The viewer's thread has stored a received record by then."""
_UNKNOWN_TIME_RANGE_S: Final = (2.0, 5.0)
"""Below the time of any later restart, whose reservation must exceed this one."""

_Records = dict[bytes, MarkerRecord]


class BackupState(NamedTuple):
    records: Mapping[bytes, MarkerRecord]
    """By key, the newest record of the tablet and of all replicas that it has heard."""
    copied_records: frozenset[MarkerRecord]
    """Those that a write quorum has confirmed recently, on other hosts if the plan has any."""


@dataclass
class _Holder:
    progress_s: float
    """When it was chosen, or last stored a page or held every record."""
    confirmed_s: float = -math.inf
    request_s: float = -math.inf
    """When the next request is due."""
    records: _Records = field(default_factory=dict)
    sent_records: _Records = field(default_factory=dict)
    after_key: bytes | None = None
    """While its records are being read, the last key so far."""
    read_deadline_s: float = 0.0
    """Until when this boot's first read of its records is awaited."""

    def is_silent(self, now: float) -> bool:
        return now - self.confirmed_s > 2 * SUMMARY_INTERVAL_S


class MarkerBackup:
    """Another thread may assign `stored_records` and `merged_records`, and read the rest."""

    def __init__(self, context: NodeContext, record_set: RecordSet) -> None:
        self.stored_records: Mapping[bytes, MarkerRecord] = {}
        self.state = BackupState({}, frozenset())
        self.received_records = frozenset[MarkerRecord]()
        """Every marker record that was read, since a superseded one may be a concurrent edit."""
        self.merged_records = frozenset[MarkerRecord]()
        """Those of `received_records` whose content is on the tablet's disk, or was replaced."""
        self.mission_id = context.plan.mission_id
        self.reserved_s = 0.0
        """An earlier boot may have issued the marker ids of the mission times before this."""
        self.synced_s = 0.0
        """The last `reserved_s` whose resync has ended."""
        self._context, self._record_set = context, record_set
        self._records: _Records = {}
        self._holders: dict[int, _Holder] = {}
        self._announced_s = 0.0
        """After a restart, when every holder in reach will have sent a summary."""
        self.awaits_relay = False
        """No replica has been in reach since the restart."""
        plan = context.plan
        replica_ids = frozenset(range(1, plan.replica_count + 1))
        remote_ids = {n for n in replica_ids if plan.get_host(n) != plan.get_host(TABLET_ID)}
        self._voter_ids = frozenset(remote_ids or replica_ids)
        """The replicas whose copies count towards `_write_quorum`."""
        voter_count = len(self._voter_ids)
        self._copy_count = max(_MIN_COPY_COUNT, voter_count // _REPLICAS_PER_COPY + 1)
        self._write_quorum = min(self._copy_count, math.ceil(voter_count / 2))
        self._unread_ids = set(self._voter_ids)
        """The voters whose records this resync has not read."""
        self._query_s = 0.0

    def start_resync(self, now: float) -> None:
        """At a restart, `now` is 0 if the clock is before the launch: the time is unknown."""
        self.reserved_s = now or self._context.platform.random.uniform(*_UNKNOWN_TIME_RANGE_S)
        self._announced_s, self.awaits_relay = now + _HOLDER_TIMEOUT_S, True
        self._unread_ids = set(self._voter_ids)
        self._holders = {node_id: _Holder(now) for node_id in self._holders}

    @property
    def may_lack_records(self) -> bool:
        """The tablet has restarted, and a copied record may be unread or not yet stored."""
        stored_records = self.stored_records
        return bool(self._announced_s) and (
            len(self._unread_ids) >= self._write_quorum
            or any(r.supersedes(stored_records.get(key)) for key, r in self._records.items())
        )

    def get_resync_deadline(self) -> float:
        """Return until when a restarted tablet expects records that its disk lacks."""
        deadlines_s = [holder.read_deadline_s for holder in self._holders.values()]
        return self._announced_s and max([self._announced_s, *deadlines_s])

    def handle_summary(self, now: float, source: int, summary: MarkerSummary) -> None:
        if not TABLET_ID < source <= self._context.plan.replica_count:
            return
        if source not in self._holders and summary.digest == _EMPTY_DIGEST:
            self._unread_ids.discard(source)
            return
        holder = self._holders.setdefault(source, _Holder(now))
        page = {record.key: record for record in summary.records}
        if page and self._record_set is RecordSet.MARKERS:
            self.received_records = self.received_records.union(summary.records)
        self._merge_records(page)
        is_unread = holder.confirmed_s == -math.inf
        if is_unread and (page.keys() - holder.records.keys() or not holder.read_deadline_s):
            holder.read_deadline_s = now + _HOLDER_TIMEOUT_S
        if holder.after_key is not None and summary.after_key == holder.after_key:
            # After the last page, the read starts again unless the digest matches.
            holder.records = holder.records | page if page else {}
            holder.after_key, holder.request_s = max(page, default=b""), now
        for records in (self._records, holder.records | holder.sent_records, holder.records):
            if compute_digest(records[key] for key in sorted(records)) == summary.digest:
                if records != holder.records or records is self._records:
                    holder.progress_s = holder.request_s = now
                elif holder.is_silent(now):
                    holder.request_s = now
                if is_unread:
                    holder.read_deadline_s = now + _STORE_DELAY_S if holder.records else 0.0
                holder.records, holder.after_key, holder.confirmed_s = dict(records), None, now
                self._unread_ids.discard(source)
                return
        if holder.after_key is None:
            holder.records, holder.after_key = {}, b""

    def poll(self, now: float) -> None:
        if self.awaits_relay and self._list_reachable_replicas():
            self._announced_s, self.awaits_relay = now + 2 * SUMMARY_INTERVAL_S, False
        self._merge_records(self.stored_records)
        if self._records:
            self._choose_holders(now)
        for node_id, holder in self._holders.items():
            if now >= holder.request_s:
                self._send_request(now, node_id, holder)
        if self._announced_s and self._unread_ids and now >= self._query_s:
            self._query_unread_replicas(now)
        if now >= self.get_resync_deadline() and not self.may_lack_records:
            self.synced_s = self.reserved_s
        self.state = BackupState(dict(self._records), self._list_copied_records(now))

    def _query_unread_replicas(self, now: float) -> None:
        """A replica without records announces nothing, which must not be taken for its answer."""
        is_required = len(self._unread_ids) >= self._write_quorum
        for relay in self._list_reachable_replicas() if is_required else ():
            if relay.node_id in self._unread_ids and relay.node_id not in self._holders:
                self._query_s = now + _RETRY_INTERVAL_S * self._context.mesh.get_retry_factor()
                self._send_page(now, relay.node_id, (), None)

    def _send_page(
        self, now: float, node_id: int, page: tuple[MarkerRecord, ...], after_key: bytes | None
    ) -> None:
        self._context.send_message(
            now,
            node_id,
            MarkerRequest(page, after_key, self._record_set),
            TrafficClass.REPLICATION,
            key=self._record_set.name,
            priority=self._record_set.priority,
        )

    def _merge_records(self, records: Mapping[bytes, MarkerRecord]) -> None:
        for key, record in records.items():
            if record.supersedes(self._records.get(key)):
                self._records[key] = record

    def _choose_holders(self, now: float) -> None:
        """Spread the copies over hosts and floors, away from the tablet. No copy is deleted."""
        plan, holders = self._context.plan, self._holders
        hosts, floors = {plan.get_host(TABLET_ID)}, {plan.get_floor(plan.entrance[2])}

        def get_rank(relay: Relay) -> tuple[bool, bool, bool, bool, bool, float]:
            holder = holders.get(relay.node_id)
            return (
                holder is not None and now - holder.progress_s > _HOLDER_TIMEOUT_S,
                relay.node_id not in self._voter_ids,
                plan.get_host(relay.node_id) in hosts,
                plan.get_floor(relay.position[2]) in floors,
                holder is None,
                relay.cost,
            )

        relays = self._list_reachable_replicas()
        for _ in range(min(self._copy_count, len(relays))):
            relays.remove(relay := min(relays, key=get_rank))
            holders.setdefault(relay.node_id, _Holder(now))
            hosts.add(plan.get_host(relay.node_id))
            floors.add(plan.get_floor(relay.position[2]))

    def _list_reachable_replicas(self) -> list[Relay]:
        return [
            relay
            for relay in self._context.mesh.list_relays()
            if TABLET_ID < relay.node_id <= self._context.plan.replica_count
            and relay.cost < math.inf
        ]

    def _send_request(self, now: float, node_id: int, holder: _Holder) -> None:
        # The losing record, which replicas must keep until the merge, may be the disk's own.
        unmerged_keys = {
            r.key
            for r in self.received_records - self.merged_records
            if r != self._records[r.key] or r != self.stored_records.get(r.key, r)
        }
        missing = (
            record
            for key, record in self._records.items()
            if record != holder.records.get(key) and key not in unmerged_keys
        )
        # A holder with a new disk has nothing to announce, and answers only a request.
        is_silent = holder.is_silent(now)
        # It may also hold another tablet's concurrent edit, which a page would overwrite unread.
        needs_read = is_silent and self._record_set is RecordSet.MARKERS
        page = take_page(missing) if holder.after_key is None and not needs_read else ()
        if page or is_silent or holder.after_key is not None:
            holder.sent_records = {record.key: record for record in page}
            is_failing = holder.after_key is None and now - holder.progress_s > _HOLDER_TIMEOUT_S
            holder.request_s = now + (SUMMARY_INTERVAL_S if is_failing else _RETRY_INTERVAL_S)
            self._send_page(now, node_id, page, holder.after_key)

    def _list_copied_records(self, now: float) -> frozenset[MarkerRecord]:
        copy_counts = Counter(
            record
            for node_id, holder in self._holders.items()
            if node_id in self._voter_ids and now - holder.confirmed_s <= _HOLDER_TIMEOUT_S
            for record in holder.records.values()
        )
        return frozenset(r for r, count in copy_counts.items() if count >= self._write_quorum)
