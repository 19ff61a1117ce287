"""Connects the replicated registers to the mesh, and to the thread that keeps them on disk."""

import math
from collections.abc import Iterator, Mapping
from typing import Any, Final

from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.protocol.hardware import TrafficClass
from tilemesh.protocol.stations import estimate_distance, get_station
from tilemesh.replication.archive.deadline import compute_closing_time
from tilemesh.replication.registers.client import RegisterClient
from tilemesh.replication.registers.membership import Candidate
from tilemesh.replication.registers.messages import LEASE_S, RegisterRequest
from tilemesh.replication.registers.writes import Write, Writer, is_operator_state

_FLIGHT_COST: Final = 3.0
"""In hops. A flying replica will soon be elsewhere, most likely at its station."""
_COST_PER_RANGE: Final = 2.0


class OperatorState:
    """Another thread may assign `stored_writes`, and read `client.state` and the identities."""

    def __init__(self, context: NodeContext, now: float) -> None:
        self._context, platform, plan = context, context.platform, context.plan
        self.client = RegisterClient(
            context.node_id, plan, now, platform.random, self._send_request, self._list_candidates
        )
        self.writer = Writer(platform.random)
        self.mission_id, self.boot_id = plan.mission_id, platform.boot_id
        self.sortie, self.closing_s = plan.sortie, compute_closing_time(plan)
        self.tablet_number = plan.tablet_ids.index(context.node_id)
        self.tablet_count = len(plan.tablet_ids)
        self.stored_writes: Mapping[bytes, Write] = {}
        """By id, the writes in the annotations' file."""
        self.stored_read_at = now
        """That file has every write that was saved before this time, unless `is_fetching`."""
        self._resync_at = -math.inf
        self._has_stored_resync = True

    def start_resync(self, now: float) -> None:
        """Another boot or host may have saved writes that this disk lacks."""
        self._resync_at, self._has_stored_resync = now, False

    @property
    def is_fetching(self) -> bool:
        return not self._has_stored_resync

    @property
    def has_read_all(self) -> bool:
        return self.client.full_read_at >= self._resync_at

    def get_resync_deadline(self) -> float:
        """Return until when a restarted tablet expects further writes of any namespace."""
        return 0.0 if self.has_read_all else max(self._resync_at, self.client.fetched_at) + LEASE_S

    def poll(self, now: float) -> None:
        self.client.merge_writes(self.stored_writes)
        self.client.poll(now)
        if self._is_stored():
            read_at = self.client.state.read_at
            self.stored_read_at = max(self.stored_read_at, read_at)
            self._has_stored_resync |= read_at >= self._resync_at

    def is_drained(self, now: float) -> bool:
        return self._is_stored() and not self.client.is_transferring(now)

    def get_status(self, now: float) -> dict[str, Any]:
        return {
            "holder_ids": list(self.client.configurations[-1].members),
            "awaited_holder_ids": [] if self.has_read_all else self.client.list_silent_members(now),
        }

    def _is_stored(self) -> bool:
        return self.client.state.writes.keys() <= self.stored_writes.keys()

    def _send_request(self, now: float, node_id: int, request: RegisterRequest) -> None:
        is_derived = any(not is_operator_state(write.key) for write in request.writes[:1])
        self._context.send_message(
            now,
            node_id,
            request,
            TrafficClass.REPLICATION,
            key="registers",
            priority=int(not is_derived),
        )

    def _list_candidates(self) -> Iterator[Candidate]:
        plan = self._context.plan
        for relay in self._context.mesh.list_relays():
            if relay.node_id in plan.replica_ids and relay.cost < math.inf:
                position, cost = relay.position, relay.cost
                if not relay.is_landed:
                    position = get_station(plan, relay.node_id)
                    distance = estimate_distance(plan, relay.position, position)
                    cost += _FLIGHT_COST + _COST_PER_RANGE * distance
                yield Candidate(relay.node_id, plan.get_floor(position[2]), cost)
