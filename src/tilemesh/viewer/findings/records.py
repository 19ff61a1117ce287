"""A finding, as the API and the exports give it."""

from dataclasses import dataclass
from typing import Final, Literal

from tilemesh.protocol.geometry import Vector

FindingKind = Literal["person", "void"]
FindingState = Literal["open", "confirmed", "rejected", "look_again"]
STATE_LABELS: Final[dict[FindingState, str]] = {
    "confirmed": "Confirmed",
    "look_again": "Look again",
    "open": "Not reviewed",
    "rejected": "Rejected",
}
"""In the order of rank. Of concurrent decisions, the first prevails."""
KIND_COLORS: Final[dict[FindingKind, str]] = {"person": "#c2007a", "void": "#5b3fd1"}


@dataclass(frozen=True)
class PersonEvidence:
    confidence: float
    """From 0 to 1. It ranks the candidates, and is no probability."""
    peak_c: int | None
    area_m2: float | None
    """Of warm surface. Both are None if only a driver's detector has seen the person."""
    report_count: int
    frame_count: int
    drones: tuple[int, ...]
    """The numbers in their names. These three count the 16 reports that the tablet keeps."""
    first_seen_s: float
    last_seen_s: float
    pose_error_m: float
    is_in_map: bool
    """A shard's log has one of the reports."""


@dataclass(frozen=True)
class VoidEvidence:
    space: Literal["low", "unseen"]
    area_m2: float
    volume_m3: float
    searched_share: float
    """Of its floor, that a detector has seen."""
    beside: str | None = None
    """The label of the finding that an unseen space touches."""


@dataclass(frozen=True)
class Finding:
    id: str
    label: str
    """For the radio: `P7`, or a letter with the floor, x and y, as in `V3-27-41`."""
    kind: FindingKind
    floor: int
    position: Vector
    approach: Vector
    """The target of its route. For a void, the nearest floor on which a person can stand."""
    summary: str
    evidence: PersonEvidence | VoidEvidence | None
    """None if only an operator's decision remains of it."""
    number: int | None = None
    """A person's, once a quorum of drones has saved it."""
    size_m: Vector | None = None
    """A void's length, width and greatest height."""
    state: FindingState = "open"
    author: str = ""
    decided_s: float | None = None
    look_s: float | None = None
    """When an operator asked for another look, unless a decision has followed."""
    is_saved: bool = True
    """False until a quorum of drones has saved the decision."""
    has_conflict: bool = False
    """Tablets that were out of contact have decided differently. The most cautious is in force."""

    @property
    def title(self) -> str:
        return f"{self.label} ({STATE_LABELS[self.state].lower()})"

    @property
    def is_actionable(self) -> bool:
        """Whether it is a person whom nobody has rejected, or a confirmed void."""
        return self.state == "confirmed" or (self.kind == "person" and self.state != "rejected")


def format_location(letter: str, floor: int, position: Vector) -> str:
    """A negative coordinate has an `m`, which a hyphen would hide."""
    parts = (str(value).replace("-", "m") for value in (floor, *map(round, position[:2])))
    return letter + "-".join(parts)
