"""The commands that a node's host gives its transceiver, and the events that it gets back.

`t` is mission time.
"""

from enum import IntEnum

import msgspec

from tilemesh.protocol.hardware import ClassBytes, SendResult, Transmission


class _Timed(msgspec.Struct, array_like=True, tag=True, gc=False):
    t: float


class Tune(_Timed):
    channel: int
    overhears: bool


class Send(_Timed):
    transmission: Transmission


class ReceptionStatus(IntEnum):
    RECEIVED = 0
    LOST = 1
    COLLIDED = 2
    MISSED = 3
    """A named recipient in range did not listen on the frame's channel for its whole air time."""


class Reception(_Timed):
    """A frame from a sender in range ended at `t`."""

    status: ReceptionStatus
    sender: int
    frame: bytes
    class_bytes: ClassBytes
    distance_m: float


class SendEnd(_Timed):
    result: SendResult
    delay_s: float
    """By how much a late `Send` was postponed; always 0 in virtual time."""


RadioCommand = Tune | Send
RadioEvent = Reception | SendEnd
