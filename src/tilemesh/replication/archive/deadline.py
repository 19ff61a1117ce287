"""How much of a log may be unarchived at a given time, if all is to be archived in time."""

from typing import Final

from tilemesh.protocol.mission import MissionPlan, compute_closing_margin

COPY_COUNT: Final = 2
"""The tablets that a leader waits for, so that any one of them can be lost."""
_ASSUMED_RATE_FRACTION: Final = 0.15
"""Of the bit rate. It is about half of what the primary tablets fetch."""


def compute_closing_time(plan: MissionPlan) -> float:
    """Return the mission time from which no shard appends a delta; infinite without a limit."""
    return plan.radio_end_s - compute_closing_margin(plan.radio_time_s or 0)


def compute_half_time(plan: MissionPlan) -> float:
    """Return the mission time from which the tablets no longer wait for spare air time."""
    return (plan.sortie.start_s + plan.radio_end_s) / 2


def compute_backlog_limit(plan: MissionPlan, now: float) -> float:
    """Return the bytes that each shard can still archive, if all do so at once."""
    bytes_per_s = _ASSUMED_RATE_FRACTION * plan.radio.bytes_per_s / len(plan.replica_ids)
    return bytes_per_s * (compute_closing_time(plan) - now)
