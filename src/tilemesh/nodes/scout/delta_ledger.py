"""Names a scout's deltas, and records each submission and outcome in its history."""

from dataclasses import dataclass
from typing import Final, Protocol

from tilemesh.model.field.views import TileView
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.late_errors import RecentWrites
from tilemesh.nodes.scout.withheld_writes import PackedDelta
from tilemesh.protocol.messages import DeltaId, Outcome, Quality, Status, Submit

_DELTA_OVERHEAD_BYTES: Final = 600


@dataclass(slots=True)
class FrozenDelta:
    submit: Submit
    base_digest: int
    evidence_bytes: int
    """The memory of what is kept in order to fit the delta again."""

    @property
    def nbytes(self) -> int:
        return len(self.submit.payload) + self.evidence_bytes + _DELTA_OVERHEAD_BYTES


class Attachment(Protocol):
    """Evidence that is too small for a delta of its own, and travels in any delta of its tile."""

    def extend_payload(self, tile: int, base: TileView, payload: bytes) -> bytes: ...
    def record_refusal(self, submit: Submit) -> None: ...


class DeltaLedger:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._sequence = 0
        self.attachment: Attachment | None = None
        self.counts = {"acknowledged": 0, "refused": 0}
        self.recent_writes = RecentWrites()

    def create_submit(
        self, tile: int, base_version: int, base: TileView, sample_count: int, payload: bytes
    ) -> Submit:
        context = self._context
        self._sequence += 1
        delta_id = DeltaId(context.node_id, context.platform.boot_id, self._sequence)
        model_hash = context.model.model_hash
        if self.attachment:
            payload = self.attachment.extend_payload(tile, base, payload)
        return Submit(delta_id, tile, base_version, base.quality, sample_count, model_hash, payload)

    def restore_submit(self, delta: PackedDelta) -> Submit:
        """Return one that names `delta`. It has no payload, and must not be sent."""
        context, (sequence, tile, base_version, sample_count, _) = self._context, delta
        delta_id = DeltaId(context.node_id, context.platform.boot_id, sequence)
        model_hash = context.model.model_hash
        return Submit(delta_id, tile, base_version, Quality.EVIDENCE, sample_count, model_hash, b"")

    def record_submit(
        self, delta: FrozenDelta, replaces: list[DeltaId], first_seen_s: float | None = None
    ) -> None:
        submit = delta.submit
        self._context.platform.record_event(
            "submit",
            submit.tile,
            delta=str(submit.delta_id),
            base_version=submit.base_version,
            base_quality=int(submit.base_quality),
            base_digest=f"{delta.base_digest:08x}",
            sample_count=submit.sample_count,
            replaces=[str(delta_id) for delta_id in replaces],
            first_seen_s=first_seen_s,
        )

    def record_outcome(self, submit: Submit, outcome: Outcome) -> None:
        record_event = self._context.platform.record_event
        fields = {"delta": str(submit.delta_id), "version": outcome.version}
        if outcome.status == Status.APPLIED:
            record_event("ack", submit.tile, **fields)
            self.counts["acknowledged"] += 1
        else:
            record_event("refuse", submit.tile, reason=outcome.status.name.lower(), **fields)
            self.counts["refused"] += 1
            if self.attachment:
                self.attachment.record_refusal(submit)
