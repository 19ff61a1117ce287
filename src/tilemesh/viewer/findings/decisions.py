"""The registers of the operators' decisions on findings.

A decision names its finding and also describes it. So it finds that finding again after the map has
grown or a tablet was wiped, and outlasts a confirmed finding that the map no longer gives.
"""

import hashlib
from collections.abc import Sequence, Set
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import msgspec

from tilemesh.protocol.geometry import Vector
from tilemesh.replication.registers.writes import Namespace, Registers
from tilemesh.viewer.findings.records import STATE_LABELS, Finding, FindingKind, FindingState


class DecisionValue(msgspec.Struct, frozen=True, array_like=True):
    finding_id: str
    label: str
    kind: FindingKind
    floor: int
    position: Vector
    approach: Vector
    size_m: Vector | None
    state: FindingState
    t: float
    author: str
    confirmed_look_s: float | None = None
    """When another look at a confirmed finding was asked for."""

    @property
    def look_s(self) -> float | None:
        return self.t if self.state == "look_again" else self.confirmed_look_s


class Decision(NamedTuple):
    key: bytes
    value: DecisionValue
    is_saved: bool


def derive_key(finding_id: str) -> bytes:
    digest = hashlib.blake2s(finding_id.encode(), digest_size=8).digest()
    return Namespace.FINDING_STATE.create_key(digest)


def encode_decision(finding: Finding, state: FindingState, t: float, author: str) -> bytes:
    """Another look leaves a confirmation as it is."""
    identity = finding.id, finding.label, finding.kind, finding.floor
    shape = finding.position, finding.approach, finding.size_m
    value = DecisionValue(*identity, *shape, state, float(t), author)
    if (finding.state, state) == ("confirmed", "look_again"):
        confirmation = finding.state, finding.decided_s or 0.0, finding.author
        value = DecisionValue(*identity, *shape, *confirmation, float(t))
    return msgspec.msgpack.encode(value)


def list_decisions(registers: Registers, saved_ids: Set[bytes]) -> list[Decision]:
    """Return them with their concurrent siblings, the earliest first."""
    decisions = []
    for key in registers.list_keys(Namespace.FINDING_STATE):
        for write_id, write in sorted(registers.get_siblings(key).items()):
            with suppress(msgspec.DecodeError):
                value = msgspec.msgpack.decode(write.value, type=DecisionValue)
                decisions.append(Decision(key, value, write_id in saved_ids))
    return sorted(decisions, key=lambda decision: decision.value.t)


def apply_decisions(finding: Finding, decisions: Sequence[Decision]) -> Finding:
    """A void keeps the name under which it was decided, although its centre may have moved."""
    if not decisions:
        return finding
    value = min((d.value for d in decisions), key=lambda v: list(STATE_LABELS).index(v.state))
    if finding.kind == "void":
        finding = replace(finding, id=decisions[0].value.finding_id, label=decisions[0].value.label)
    return replace(
        finding,
        state=value.state,
        author=value.author,
        decided_s=value.t,
        look_s=max((t for d in decisions if (t := d.value.look_s) is not None), default=None),
        is_saved=all(decision.is_saved for decision in decisions),
        has_conflict=len({decision.value.state for decision in decisions}) > 1,
    )


def restore_finding(value: DecisionValue) -> Finding:
    summary = "The tablet no longer has its evidence."
    shape = value.floor, value.position, value.approach, summary, None
    return Finding(value.finding_id, value.label, value.kind, *shape, size_m=value.size_m)
