"""The records that drivers store in a run directory. `FORMAT_VERSION` covers all of them."""

import math
from collections.abc import Iterable
from typing import Any, Final, Literal

import msgspec

from tilemesh.protocol.geometry import Vector

FORMAT_VERSION: Final = 1

EndReason = Literal["drained", "timeout", "stopped", "interrupted"]

CRASH_KINDS: Final = frozenset({"crash", "destroy", "wipe", "rollback"})
"""The faults that kill a node, and so discard what it holds in memory."""
SHUTDOWN_TARGET: Final = "radio_time"
_MAX_OUTAGE_SKEW_S: Final = 3.0
"""The nodes of one host write their last records at different times."""


class Counters(msgspec.Struct, kw_only=True):
    """What the driver measured during one boot of one node. All are cumulative."""

    peak_memory_bytes: int = 0
    flash_bytes: int = 0
    operations: int = 0
    sent_bytes: dict[str, int] = {}
    """Air bytes by lowercase traffic class; `link` is link headers and per-frame overhead."""
    received_bytes: dict[str, int] = {}
    """Air bytes charged as a recipient, lost or not, with the keys of `sent_bytes`."""
    busiest_senders: dict[int, int] = {}
    """Air bytes received from each of the 8 nodes that sent the most, by node id."""
    peak_radio_kbit_s: float = 0
    """Sending plus receiving, over any 5 s."""
    frames_sent: int = 0
    frames_received: int = 0
    frames_lost: int = 0
    frames_collided: int = 0
    """Not charged: an overlapping frame destroyed it while this node listened for it."""
    frames_missed: int = 0
    """Not charged: it named this node, which was sending, retuning or on another channel."""
    frames_dropped: int = 0
    """Not charged: the radio was more than 8 frames behind its budget."""
    frames_overflowed: int = 0
    """Charged, but not acknowledged: the transceiver was full of frames for a busy node."""
    datagrams_invalid: int = 0
    sensor_frames: int = 0
    sensor_frames_shed: int = 0


class Telemetry(msgspec.Struct, frozen=True, kw_only=True):
    """One line of `telemetry/NAME.jsonl`."""

    t: float
    node: str
    boot: int
    status: dict[str, Any]
    """`Node.get_status()` after a JSON round trip, so all keys are strings."""
    counters: Counters
    violation: str | None = None
    """Why the driver stopped the node. Set only in the last record of a boot. Lines after the
    first hold a traceback."""
    history_count: int = 0
    """The records that this boot has written to its history."""
    is_running: bool = False
    """Another record of this boot is due."""


class FaultRecord(msgspec.Struct, frozen=True, kw_only=True):
    """One fault of the scenario, and the nodes that it hit."""

    index: int
    """Position in `Scenario.faults`."""
    kind: str
    target: str
    at_s: float
    end_s: float | None
    """The planned end, which may be after the end of the run. None for `destroy`."""
    nodes: tuple[str, ...]
    note: str = ""
    """Set if fewer nodes matched than the fault asked for, or if the run ended before it."""


class CollisionRecord(msgspec.Struct, frozen=True):
    """A drone that flew into the building, which destroyed it and its disk."""

    node: str
    t: float
    position: Vector


class ShutdownRecord(msgspec.Struct, frozen=True):
    """A drone that reached the end of `swarm.radio_time_s`."""

    node: str
    t: float
    entrance: int | None
    """Where it had landed, so that its disk can be read. Any other disk is lost."""

    def create_fault(self) -> FaultRecord:
        kind, nodes = "destroy" if self.entrance is None else "crash", (self.node,)
        return FaultRecord(
            index=-1, kind=kind, target=SHUTDOWN_TARGET, at_s=self.t, end_s=None, nodes=nodes
        )


class OutageRecord(msgspec.Struct, frozen=True):
    """A period without a record of a node, which no fault of the scenario explains."""

    node: str
    kind: Literal["crash", "pause"]
    """`pause` if the node lost no memory: the same boot continued, or the first began late."""
    at_s: float
    end_s: float | None
    """None if the node never returned."""


def describe_outages(outages: Iterable[OutageRecord]) -> list[str]:
    """Return one clause for each group of nodes that were down together."""
    groups: dict[tuple[float, float], list[str]] = {}
    for outage in outages:
        period = outage.at_s, -_MAX_OUTAGE_SKEW_S if outage.end_s is None else outage.end_s
        period = next((p for p in groups if math.dist(p, period) < _MAX_OUTAGE_SKEW_S), period)
        groups.setdefault(period, []).append(outage.node)
    return [
        f"{', '.join(names)} stopped at {at_s:.0f} s and never returned"
        if end_s < 0
        else f"{', '.join(names)} did not run from {at_s:.0f} to {end_s:.0f} s"
        for (at_s, end_s), names in sorted(groups.items())
    ]


class RunRecord(msgspec.Struct, frozen=True, kw_only=True):
    """`run.json`, written when the mission has ended."""

    format_version: int = FORMAT_VERSION
    mode: Literal["run", "simulate"]
    speed: float
    """Mission seconds per wall second, averaged over the run."""
    valid: bool
    invalid_reasons: tuple[str, ...]
    violations: tuple[str, ...]
    """Nodes that exceeded a limit or raised an exception."""
    process_count: int
    """Node processes that ran at the same time; 1 in the simulator."""
    end_s: float
    end_reason: EndReason
    faults: tuple[FaultRecord, ...]
    collisions: tuple[CollisionRecord, ...] = ()
    peak_pss_bytes: int = 0
    mean_stall_share: float = 0
    """The share of mission time that node processes lost to the host, averaged over nodes."""
    worst_stall_share: float = 0
    station_checksum_m: float | None = None
    """Shows whether the scenario still gives the flight plan of this run."""
    building_digest: str | None = None
    """Shows whether a mesh or a recording is still the one of this run."""
    outages: tuple[OutageRecord, ...] = ()
    """Only in a collected run."""
    shutdowns: tuple[ShutdownRecord, ...] = ()

    def get_end_time(self, name: str) -> float:
        """Return when the node was destroyed, or else `end_s`."""
        faults = self.list_faults_and_collisions()
        return min(
            [self.end_s, *(f.at_s for f in faults if f.kind == "destroy" and name in f.nodes)]
        )

    def list_faults_and_collisions(self) -> list[FaultRecord]:
        """Return the faults, and with an `index` of -1 each collision, outage and shutdown.

        A collision is a `destroy`. So is a shutdown, which has the target `SHUTDOWN_TARGET`, unless
        its disk can be read.
        """
        collisions = (
            FaultRecord(
                index=-1,
                kind="destroy",
                target="drones",
                at_s=item.t,
                end_s=None,
                nodes=(item.node,),
            )
            for item in self.collisions
        )
        outages = (
            FaultRecord(
                index=-1, kind=o.kind, target="drones", at_s=o.at_s, end_s=o.end_s, nodes=(o.node,)
            )
            for o in self.outages
        )
        shutdowns = (item.create_fault() for item in self.shutdowns)
        return [*self.faults, *collisions, *outages, *shutdowns]
