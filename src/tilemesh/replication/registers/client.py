"""A tablet's side of the registers: it reads, repairs and replaces the holders."""

import math
import random
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Final, NamedTuple

from tilemesh.protocol.mission import MissionPlan
from tilemesh.replication.registers.membership import (
    Candidate,
    create_initial_configurations,
    is_useful_size,
    join_configurations,
    select_holders,
)
from tilemesh.replication.registers.messages import (
    LEASE_S,
    POLL_INTERVAL_S,
    Configuration,
    Configurations,
    HolderAnnouncement,
    RegisterReply,
    RegisterRequest,
    take_page,
)
from tilemesh.replication.registers.session import Session
from tilemesh.replication.registers.writes import Registers, Write, is_operator_state

_RETRY_INTERVAL_S: Final = 1.5
_DERIVED_PAGE_INTERVAL_S: Final = 1.0
"""Between pages without operator state, which share the tablet's radio with the feed."""
_MAX_FETCH_COUNT: Final = 16
_SELECTION_INTERVAL_S: Final = 1.0
_MEMBER_DISCOUNT: Final = 2.0
"""In hops. A replica replaces a working holder only if it is nearer by more than this."""
_FAILURE_MEMORY_S: Final = 60.0
"""How long a failed replica is asked, and not selected unless it answers."""
_LOSS_TIMEOUT_S: Final = 30.0
"""After this long, a failed member without a spare leaves, whatever count remains. Otherwise no
later restart of the others could be followed by an answer of all members."""
_STALL_TIMEOUT_S: Final = 20.0
"""Without a quorum for this long, other holders are prepared. A recovery is offered once they have
been ready for as long again."""
_MAX_EPOCH: Final = 2**32 - 1


class ClientState(NamedTuple):
    """The operator state at one instant."""

    writes: Mapping[bytes, Write]
    saved_ids: frozenset[bytes]
    """Of the writes that a quorum holds. `writes` has all that this quorum held with them."""
    read_at: float
    """`writes` includes or supersedes every write that was saved before this time."""


class RegisterClient:
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        now: float,
        generator: random.Random,
        send_request: Callable[[float, int, RegisterRequest], None],
        list_candidates: Callable[[], Iterable[Candidate]],
    ) -> None:
        """`list_candidates` returns the replicas in reach, with the costs of their routes."""
        self.registers = Registers()
        self.configurations = create_initial_configurations(plan)
        self.state = ClientState({}, frozenset(), -math.inf)
        """Replaced, never modified, so another thread may read it."""
        self.full_read_at = -math.inf
        """Like `state.read_at`, for all namespaces."""
        self.fetched_at = -math.inf
        """When a holder last returned a write that was new to this tablet."""
        self.recovery_id: int | None = None
        """Names the offer to replace holders that have lost their quorum. It is new each time."""
        self.approved_ids: Collection[int] = ()
        """The `recovery_id`s that the operator has approved. Another thread may assign it."""
        self._quorum_at = self._unready_at = now
        self._ready_at = -math.inf
        self._generator = generator
        self._node_id, self._plan, self._started_at = node_id, plan, now
        self._send_request, self._list_candidates = send_request, list_candidates
        self._request_id = generator.getrandbits(31)
        self._seen_ids: set[bytes] = set()
        self._sessions: dict[int, Session] = {}
        self._selected_ids: tuple[int, ...] = ()
        """The preferred members. Each is brought up to date before it is proposed."""
        self._failed_ids: set[int] = set()
        self._selection_at = now
        self._intact_at = now
        """When no member had failed, or this tablet could not tell."""
        self._probe_at = math.inf
        """Before a proposal or an installation, each session sends a request after this time."""
        self._launched_at = -math.inf
        self._unused_at = -math.inf
        """When a majority last had unused disks, and no holder had answered with another."""
        self._has_heard_used_disk = False

    def record_launch(self, now: float) -> None:
        """This boot started the launch. For `LEASE_S`, only holders that it verifies can count."""
        self._launched_at = now

    def merge_writes(self, writes: Mapping[bytes, Write]) -> None:
        """`writes` is by id."""
        for write_id in writes.keys() - self._seen_ids:
            self.registers.merge_write(writes[write_id])
            self._seen_ids.add(write_id)

    def handle_message(
        self, now: float, source: int, message: RegisterReply | HolderAnnouncement
    ) -> None:
        node_ids = {source, *(n for c in message.configurations for n in c.members)}
        if not all(node_id in self._plan.replica_ids for node_id in node_ids):
            return
        self._join_configurations(message.configurations)
        if isinstance(message, HolderAnnouncement):
            if source not in self._list_polled_ids():  # It has missed its retirement.
                self._send_request(now, source, self._create_empty_request())
            return
        session = self._sessions.get(source)
        if session and session.request and session.request.request_id == message.request_id:
            session.record_reply(now, message)
            self._has_heard_used_disk |= not message.is_unused
            self._detect_launch(now)
            writes = {write.compute_id(): write for write in message.writes}
            if writes.keys() - self._seen_ids:
                self.fetched_at = now
            self.merge_writes(writes)
            self._update_sessions()
            if source in self._list_polled_ids():
                self._poll_session(now, source)

    def poll(self, now: float) -> None:
        self._update_sessions()
        self._update_state(now)
        self._offer_recovery(now)
        if len(self.configurations) > 1:
            self._install_proposal(now)
        else:
            self._propose_members(now)
        for node_id in sorted(self._list_polled_ids() | self._failed_ids):
            self._poll_session(now, node_id)

    def is_transferring(self, now: float) -> bool:
        """Return whether a holder that answers has writes to give, or to take."""
        sessions = filter(None, map(self._sessions.get, self._list_polled_ids()))
        return any(
            not _is_read(session) or (session.can_store and not self._holds_all(session))
            for session in sessions
            if session.has_lease(now)
        )

    def is_saved(self, now: float, write_id: bytes) -> bool:
        """As `state.saved_ids`, for all namespaces."""
        sessions = self._select_sessions(now, lambda s: _is_read(s) and write_id in s.held_ids)
        return self._has_quorum(now, sessions, self.configurations)

    def list_silent_members(self, now: float) -> list[int]:
        answering_ids = {n for n, session in self._sessions.items() if session.has_lease(now)}
        return sorted({n for c in self.configurations for n in c.members} - answering_ids)

    def _join_configurations(self, configurations: Configurations) -> None:
        joined = join_configurations(self.configurations, configurations)
        if joined != self.configurations:
            self.configurations, self._selected_ids, self._probe_at = joined, (), math.inf

    def _list_polled_ids(self) -> set[int]:
        return {*self._selected_ids, *(n for c in self.configurations for n in c.members)}

    def _update_sessions(self) -> None:
        self._seen_ids.update(self.registers.writes)
        for session in self._sessions.values():
            session.record_seen_ids(self._seen_ids)

    def _holds_all(self, session: Session) -> bool:
        return self.registers.writes.keys() <= session.held_ids

    def _detect_launch(self, now: float) -> None:
        """Every saved write has used a majority of the disks, which this one would overlap."""
        sessions = self._select_sessions(now, lambda s: bool(s.reply and s.reply.is_unused))
        members = self.configurations[0].members
        if not self._has_heard_used_disk and len(sessions.keys() & members) > len(members) // 2:
            self._unused_at = now

    def _select_sessions(
        self, now: float, predicate: Callable[[Session], bool]
    ) -> dict[int, Session]:
        """A reply from before the installation may precede the holders' catch-up."""
        return {
            node_id: session
            for node_id, session in self._sessions.items()
            if session.has_lease(now)
            and session.has_installed(self.configurations[0])
            and predicate(session)
        }

    def _has_quorum(
        self, now: float, sessions: Mapping[int, Session], configurations: Configurations
    ) -> bool:
        # Until then, members that have all lost their disks may hide an unannounced successor.
        has_heard_announcements = now - self._started_at >= LEASE_S
        for configuration in configurations:
            members = configuration.members
            answers = [sessions[node_id].is_verified for node_id in members if node_id in sessions]
            is_unanimous = len(answers) == len(members) and has_heard_announcements
            if not (is_unanimous or sum(answers) > len(members) // 2):
                return False
        return True

    def _find_read_time(self, now: float, sessions: Mapping[int, Session]) -> float:
        """Return the latest time after which a quorum of `sessions` has answered."""
        for read_at in sorted({s.confirmed_at for s in sessions.values()}, reverse=True):
            later_sessions = {n: s for n, s in sessions.items() if s.confirmed_at >= read_at}
            if self._has_quorum(now, later_sessions, self.configurations):
                return read_at
        return -math.inf

    def _update_state(self, now: float) -> None:
        read_at = self._find_read_time(now, self._select_sessions(now, _is_read))
        self.full_read_at = max(self.full_read_at, read_at)
        sessions = self._select_sessions(now, _is_operator_state_read)
        writes = {i: write for i, write in self.registers.writes.items() if is_operator_state(i)}
        saved_ids = self.state.saved_ids.intersection(writes)
        for write_id in writes.keys() - saved_ids:
            holders = {n: s for n, s in sessions.items() if write_id in s.held_ids}
            if self._has_quorum(now, holders, self.configurations):
                saved_ids |= {write_id}
        read_at = max(self.state.read_at, self._find_read_time(now, sessions))
        self.state = ClientState(writes, saved_ids, read_at)

    def _offer_recovery(self, now: float) -> None:
        """Install other holders without a quorum of the present ones, if the operator approves."""
        storing_sessions = self._select_sessions(now, lambda s: s.can_store)
        if self._has_quorum(now, storing_sessions, self.configurations):
            self._quorum_at = now
        is_stalled = now - self._quorum_at > _STALL_TIMEOUT_S
        if is_stalled and now >= self._selection_at:
            self._selection_at = now + _SELECTION_INTERVAL_S
            self._select_members(now, self.configurations[-1].members)
        members, epoch = self._selected_ids, self.configurations[-1].epoch + 1
        ready_ids = self._select_sessions(now, lambda s: now - s.caught_up_at < LEASE_S).keys()
        if is_ready := is_stalled and len(members) >= 2 and ready_ids >= set(members):
            self._ready_at = now
        if not is_stalled or now - self._ready_at > LEASE_S:  # Lost frames void no offer.
            self._unready_at, self.recovery_id = now, None
        elif not is_ready:
            return
        elif self.recovery_id is None:
            if now - self._unready_at > _STALL_TIMEOUT_S and epoch <= _MAX_EPOCH:
                self.recovery_id = self._generator.getrandbits(32)
        elif self.recovery_id in self.approved_ids and not self.is_transferring(now):
            self._quorum_at, self.recovery_id = now, None
            self._join_configurations((Configuration(epoch, members),))

    def _install_proposal(self, now: float) -> None:
        """Install the last proposal once its members have what all active ones held."""
        target = self.configurations[-1]
        readers = self._select_sessions(
            now, lambda s: _is_read(s) and bool(s.reply and target in s.reply.configurations)
        )
        if self._probe_at == math.inf and self._has_quorum(now, readers, self.configurations):
            self._probe_at = now
        writers = self._select_sessions(now, lambda s: s.caught_up_at > self._probe_at)
        if self._has_quorum(now, writers, (target,)):
            self._join_configurations((target,))

    def _propose_members(self, now: float) -> None:
        """Propose the preferred members once they are ready, or else the surviving ones."""
        (target,) = self.configurations
        can_propose = now - self.full_read_at < LEASE_S and target.epoch < _MAX_EPOCH
        if can_propose and now >= self._selection_at:
            self._selection_at = now + _SELECTION_INTERVAL_S
            self._select_members(now, target.members)
        ready_sessions = self._select_sessions(
            now, lambda s: s.is_verified and s.can_store and now - s.caught_up_at < LEASE_S
        )
        survivors = (Candidate(n, 0, 0) for n in target.members if n not in self._failed_ids)
        options = [select_holders(self._plan, survivors)] if self._failed_ids else []
        if ready_sessions.keys() >= set(self._selected_ids):
            options.insert(0, self._selected_ids)
        if not can_propose or self._failed_ids.isdisjoint(target.members):
            self._intact_at = now
        has_loss = now - self._intact_at > _LOSS_TIMEOUT_S
        members = next(
            (m for m in options if is_useful_size(m, target.members, has_loss=has_loss)),
            target.members,
        )
        if not can_propose or members == target.members:
            self._probe_at = math.inf
            return
        # A proposal cannot be withdrawn, so all its members must be known to work just now.
        # A probe follows the outstanding request, and so can take two round trips.
        round_trip_s = max(session.round_trip_s for session in self._sessions.values())
        timeout_s = min(POLL_INTERVAL_S + 2 * round_trip_s, LEASE_S)
        if not now - timeout_s < self._probe_at <= now:
            self._probe_at = now
        probed = self._select_sessions(
            now, lambda s: s.is_verified and s.confirmed_at >= self._probe_at
        )
        if probed.keys() >= set(members) and self.full_read_at >= self._probe_at:
            self._join_configurations((target, Configuration(target.epoch + 1, members)))

    def _select_members(self, now: float, members: tuple[int, ...]) -> None:
        """Only the first tablet moves working holders, since two would undo each other's moves."""
        polled_ids = self._list_polled_ids()
        self._sessions = {
            node_id: session
            for node_id, session in self._sessions.items()
            if node_id in polled_ids or now - session.working_at < _FAILURE_MEMORY_S
        }
        self._failed_ids = {n for n, s in self._sessions.items() if s.has_failed(now)}
        candidates = {c.node_id: c for c in self._list_candidates()}
        for node_id in polled_ids:
            candidate = candidates.get(node_id, Candidate(node_id, 0, math.inf))
            candidates[node_id] = candidate._replace(cost=candidate.cost - _MEMBER_DISCOUNT)
        if self._node_id != self._plan.tablet_ids[0]:
            candidates |= {n: Candidate(n, -n, -math.inf) for n in members}
        self._selected_ids = select_holders(
            self._plan, (c for c in candidates.values() if c.node_id not in self._failed_ids)
        )

    def _poll_session(self, now: float, node_id: int) -> None:
        session = self._sessions.setdefault(node_id, Session(now))
        if session.request is None and (request := self._create_request(now, session)):
            session.request, session.requested_at = request, now
            session.retry_at = now
        if session.request and now >= session.retry_at:
            interval_s = POLL_INTERVAL_S if session.has_failed(now) else _RETRY_INTERVAL_S
            session.retry_at = now + interval_s
            self._send_request(now, node_id, session.request)

    def _create_empty_request(self) -> RegisterRequest:
        self._request_id += 1
        return RegisterRequest(self._request_id, self.configurations)

    def _create_request(self, now: float, session: Session) -> RegisterRequest | None:
        """Return None if no request is due."""
        if (reply := session.reply) is None:
            return self._create_empty_request()
        idle_s = now - session.requested_at
        sequences = self._list_fetched_sequences(now, session) if session.is_listed else ()
        missing_ids = sorted(self.registers.writes.keys() - session.held_ids)
        missing_count = len(missing_ids)
        if not (session.is_listed and reply.can_store):
            missing_ids = []
        elif idle_s < _DERIVED_PAGE_INTERVAL_S or session.requested_at < self.fetched_at:
            # The author of a write that was fetched since then has probably sent it here too.
            missing_ids = list(filter(is_operator_state, missing_ids))
        page = take_page(self.registers.writes[write_id] for write_id in missing_ids)
        session.has_full_request = len(page) == missing_count
        is_first = session.incarnation_count == 1
        launched_at = max(self._launched_at, self._unused_at if reply.is_unused else -math.inf)
        is_first &= session.incarnation_at < launched_at + LEASE_S
        # A majority was unused after this boot, so its predecessors confirmed no saved write.
        is_first |= reply.is_unused and session.incarnation_at <= self._unused_at
        is_verified = (
            not reply.is_verified
            and (is_first or self.full_read_at >= session.incarnation_at + LEASE_S)
            and session.has_full_request
        )
        has_updates = reply.can_store and (
            is_verified or reply.configurations != self.configurations
        )
        is_due = idle_s >= POLL_INTERVAL_S or not session.is_listed or has_updates
        is_due |= session.requested_at <= self._probe_at < now
        if not (is_due or sequences or missing_ids):
            return None
        self._request_id += 1
        return RegisterRequest(
            self._request_id,
            self.configurations,
            reply.incarnation,
            is_verified,
            session.cursor,
            sequences,
            page,
        )

    def _list_fetched_sequences(self, now: float, session: Session) -> tuple[int, ...]:
        """Omit the writes that another holder is about to return."""
        requested_ids = {
            other.unknown_ids.get(sequence)
            for other in self._sessions.values()
            if other.request and now - other.requested_at < POLL_INTERVAL_S
            for sequence in other.request.fetched_sequences
        }
        entries = sorted(
            (i[0], n) for n, i in session.unknown_ids.items() if i not in requested_ids
        )
        return tuple(sequence for _, sequence in entries[:_MAX_FETCH_COUNT])


def _is_read(session: Session) -> bool:
    return session.is_listed and not session.unknown_ids


def _is_operator_state_read(session: Session) -> bool:
    return session.is_listed and not any(map(is_operator_state, session.unknown_ids.values()))
