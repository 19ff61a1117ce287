"""A scout's pose report to the tablet, and the answer."""

from enum import IntEnum
from typing import Annotated, Final

import msgspec

from tilemesh.protocol.messages import Message, Unsigned

DRIFT_EVIDENCE_UNIT: Final = 0.1


class PoseState(IntEnum):
    EXACT = 0
    """Withdraws the uncertainties that the scout has reported."""
    DRIFTING = 1
    LOST = 2
    RESTARTED = 3
    """Asks whether the scout was lost before its restart."""


class PoseReport(Message, frozen=True, tag=22):
    sequence: Unsigned
    state: PoseState
    uncertainties: tuple[tuple[Unsigned, Annotated[int, msgspec.Meta(ge=0, le=255)]], ...]
    """Each written tile, and the scout's position uncertainty in `UNCERTAINTY_UNIT_M`."""
    is_displaced: bool = False
    """The odometry is wrong without a correction that a restart would forget."""
    drift_evidence: Annotated[int, msgspec.Meta(ge=-127, le=127)] = 0
    """The log-likelihood ratio of drift against none, in `DRIFT_EVIDENCE_UNIT`."""


class PoseAck(Message, frozen=True, tag=23):
    sequence: Unsigned
    was_lost: bool | None = None
    """The answer to `PoseState.RESTARTED`, or None if the scout `is_displaced`."""
    is_swarm_drifting: bool | None = None
    """None while the `drift_evidence` of all scouts does not decide."""
