"""A drone's flight state in one byte, as it travels with its position to the tablet."""

import math
from typing import Final, NamedTuple

from tilemesh.protocol.hardware import FlightPhase, FlightState

_UNIT_S: Final = 10
_MAX_UNIT_COUNT: Final = 63
"""Stands for any longer time. With the flag, a code is under 128: one byte in MessagePack."""


class FlightReport(NamedTuple):
    is_flying: bool
    remaining_s: float
    """Flight time, rounded down to 10 s; infinite from 630 s."""


def encode_flight_report(state: FlightState) -> int:
    unit_count = int(min(max(state.remaining_s, 0) / _UNIT_S, _MAX_UNIT_COUNT))
    return unit_count << 1 | (state.phase is FlightPhase.FLYING)


def decode_flight_report(code: int) -> FlightReport:
    unit_count = code >> 1
    remaining_s = unit_count * _UNIT_S if unit_count < _MAX_UNIT_COUNT else math.inf
    return FlightReport(bool(code & 1), remaining_s)
