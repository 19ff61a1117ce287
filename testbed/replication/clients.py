"""Clients of a test cluster that check every answer against the promises."""

from collections import Counter

from testbed.replication.fakes import MODEL_HASH, PAYLOAD, FakeState
from tilemesh.protocol.messages import (
    DeltaId,
    Outcome,
    OutcomeQuery,
    Quality,
    ReadReply,
    ReadRequest,
    Redirect,
    Status,
    Submit,
    Unavailable,
    Withdrawal,
)
from tilemesh.protocol.versions import get_epoch

_WITHHELD_QUERY_INTERVAL_S = 10


def create_submit(scout, sequence, tile=0, base_version=0, padding_bytes=0):
    payload = PAYLOAD.pack(tile, scout, sequence) + bytes(padding_bytes)
    delta_id = DeltaId(scout, 1, sequence)
    return Submit(delta_id, tile, base_version, Quality.GEOMETRY, 1, MODEL_HASH, payload)


def create_outcome_query(submit):
    return OutcomeQuery(submit.delta_id, submit.tile, submit.base_version)


def create_withdrawal(submit, outcome):
    epoch = get_epoch(outcome.version)
    return Withdrawal(submit.delta_id, submit.tile, submit.base_version, MODEL_HASH, epoch)


def create_read(min_version=0, min_index=0, write_priority=0, request_id=1):
    return ReadRequest(
        request_id, 0, Quality.GEOMETRY, min_version, min_index, None, write_priority
    )


class Client:
    """Sends what the test tells it to, and keeps the answers."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.node_id = cluster.plan.replica_count + 1 + len(cluster.clients)
        self.inbox = []
        cluster.clients[self.node_id] = self

    def handle_message(self, source, message):
        is_announcement = isinstance(message, Redirect) and message.leader == source
        if not is_announcement:
            self.inbox.append(message)

    def send_request(self, replica, message, wait_s=1.0):
        """Return the answers that arrive within `wait_s`."""
        self.inbox = []
        self.cluster.send_message(self.node_id, replica, message)
        self.cluster.run_for(wait_s)
        return self.inbox

    def write_delta(self, sequence, base_version=0, wait_s=1.0):
        """Submit to the leader of shard 0, and return the only outcome.

        Like a scout, it withdraws a delta whose base is of an earlier epoch.
        """
        submit = create_submit(self.node_id, sequence, base_version=base_version)
        (outcome,) = self.send_request(self.cluster.find_leader(), submit, wait_s)
        if isinstance(outcome, Outcome) and outcome.status == Status.EARLIER_EPOCH:
            withdrawal = create_withdrawal(submit, outcome)
            (outcome,) = self.send_request(self.cluster.find_leader(), withdrawal, wait_s)
        return outcome

    def write_versions(self, count):
        """Write `count` deltas to a tile that has none yet."""
        for version in range(count):
            assert self.write_delta(version, version).version == version + 1


class Writer(Client):
    """Reads a base, submits a delta on it, and retries until the outcome is final.

    Like a scout, it goes on while an acknowledgement is withheld, and asks for it regularly.
    """

    def __init__(
        self, cluster, priority=1, think_s=0.5, padding_bytes=0, grant_share=1.0, timeout_s=2.0
    ):
        super().__init__(cluster)
        self.priority, self.think_s, self.timeout_s = priority, think_s, timeout_s
        self.padding_bytes, self.grant_share = padding_bytes, grant_share
        self.is_stopped = False
        self.counts = Counter()
        self.acknowledged_s = []
        self._outcomes = {}
        self._withheld = {}
        """Submits, by delta id."""
        self._sequence = 0
        self._request = self._withdrawal = None
        self._attempt = 0
        self._lowest_version = 0
        self._versions = Counter()
        self._indexes = {}
        self._timeout_count = 0
        """Of the current request."""
        self._targets = {s: members[0] for s, members in enumerate(cluster.placement.members)}
        cluster.schedule(cluster.random.random(), self._start_read)

    @property
    def is_idle(self):
        return self._request is None and not self._withheld

    def handle_message(self, source, message):
        request = self._request
        if isinstance(message, Outcome):
            self._handle_outcome(message)
        elif isinstance(message, Redirect):
            leader = message.leader
            is_current = request and message.shard == self._shard
            is_searching = is_current and self._timeout_count > len(self.cluster.replicas)
            if is_searching and leader is None and source not in message.members:
                return  # Like a scout, it tries the other replicas once those members are silent.
            self._targets[message.shard] = leader or self.cluster.random.choice(message.members)
            if is_current:
                self._retry_after(message.pause_s or (0.1 if leader else 0.7))
        elif isinstance(request, ReadRequest) and message.request_id == request.request_id:
            if isinstance(message, ReadReply):
                self._handle_read_reply(message)
            elif isinstance(message, Unavailable):
                self._retry_after(self.timeout_s if message.queued else 0.7)

    @property
    def _shard(self):
        return self.cluster.placement.tile_shards[self._request.tile]

    def _start_read(self):
        if self.is_stopped:
            return
        random = self.cluster.random
        tile = random.randrange(self.cluster.plan.grid.tile_count)
        shard = self.cluster.placement.tile_shards[tile]
        self._sequence, self._timeout_count = self._sequence + 1, 0
        min_version = self._lowest_version = self._versions[tile]
        min_index = random.choice([self._indexes.get(shard), 0, None])
        if min_index is None:
            # As after a restart: the answer must include whatever any writer has seen.
            min_version = 0
            writers = (c for c in self.cluster.clients.values() if isinstance(c, Writer))
            self._lowest_version = max(writer._versions[tile] for writer in writers)
        priority = self.priority if random.random() < self.grant_share else 0
        self._request = ReadRequest(
            self._sequence, tile, Quality.GEOMETRY, min_version, min_index, None, priority
        )
        if not priority:
            self._targets[shard] = random.choice(list(self.cluster.replicas))
        self._transmit()

    def _transmit(self, attempt=None, is_timeout=False):
        if self._request is None or attempt not in (None, self._attempt):
            return
        cluster, message = self.cluster, self._withdrawal or self._request
        if is_timeout:
            self._timeout_count += 1
            self._targets[self._shard] = self._targets[self._shard] % len(cluster.replicas) + 1
        if attempt is not None and isinstance(message, Submit) and cluster.random.random() < 0.2:
            message = create_outcome_query(message)
        cluster.send_message(self.node_id, self._targets[self._shard], message)
        self._retry_after(self.timeout_s, is_timeout=True)

    def _retry_after(self, delay_s, is_timeout=False):
        self._attempt += 1
        self.cluster.schedule(delay_s, self._transmit, self._attempt, is_timeout)

    def _handle_read_reply(self, reply):
        view = reply.view
        assert view.version >= self._lowest_version, "a read went backward"
        merge = self.cluster.merges.get((view.tile, view.version))
        expected = merge.state if merge else FakeState(0, 0)
        assert (view.data, view.digest) == (expected.to_bytes(), expected.digest), "wrong content"
        assert view.version == expected.version, "wrong content"
        self._versions[view.tile] = view.version
        self._indexes[self._shard] = max(reply.index, self._indexes.get(self._shard, 0))
        self._request = create_submit(
            self.node_id, self._sequence, view.tile, view.version, self.padding_bytes
        )
        self._retry_after(self.cluster.random.random() * self.think_s)

    def _handle_outcome(self, outcome):
        request = self._request
        is_current = isinstance(request, Submit) and request.delta_id == outcome.delta_id
        if outcome.status in (Status.BUSY, Status.UNKNOWN):
            if is_current:
                self._retry_after(1.0 if outcome.status == Status.BUSY else 0.0)
            return
        is_withheld = outcome.status == Status.WITHHELD
        is_applied = is_withheld or outcome.status == Status.APPLIED
        result = outcome.version if is_applied else outcome.status.name
        assert self._outcomes.setdefault(outcome.delta_id, result) == result, "two final outcomes"
        submit = request if is_current else self._withheld.pop(outcome.delta_id, None)
        if submit is None:
            return
        applied_version = self.cluster.payload_versions.get(submit.payload[: PAYLOAD.size])
        expected_version = outcome.version if is_applied else None
        assert applied_version == expected_version, "the outcome differs from what was applied"
        self.counts[outcome.status] += 1
        if is_applied:
            self._versions[submit.tile] = max(self._versions[submit.tile], outcome.version)
        if is_withheld:
            self._withheld[submit.delta_id] = submit
        elif is_applied:
            self.acknowledged_s.append(self.cluster.now)
        if is_current:
            self._request = None
            self.cluster.schedule(self.cluster.random.random() * self.think_s, self._start_read)
            if is_withheld:
                self.cluster.schedule(_WITHHELD_QUERY_INTERVAL_S, self._query_withheld, submit)

    def _query_withheld(self, submit):
        if submit.delta_id in self._withheld and self.node_id in self.cluster.clients:
            cluster, shard = self.cluster, self.cluster.placement.tile_shards[submit.tile]
            target = cluster.find_leader(shard) or self._targets[shard]
            cluster.send_message(self.node_id, target, create_outcome_query(submit))
            cluster.schedule(_WITHHELD_QUERY_INTERVAL_S, self._query_withheld, submit)
