"""A radio that only sends and receives single frames. Its host runs the transceiver."""

from enum import IntEnum
from typing import Final, NamedTuple, Protocol

from tilemesh.protocol.radio import EVERY_NODE, ClassBytes

BROADCAST: Final[tuple[int, ...]] = (EVERY_NODE,)
"""As `Transmission.recipients`, addresses every node in range."""


class Backoff(NamedTuple):
    """Attempt `i` waits `delay_s` plus a uniform draw up to `windows_s[i]`, and then senses."""

    windows_s: tuple[float, ...] = (0.004, 0.008, 0.016, 0.032)
    delay_s: float = 0.0
    aborts_on_receive: bool = False


class Transmission(NamedTuple):
    recipients: tuple[int, ...]
    frame: bytes
    class_bytes: ClassBytes = ()
    channel: int | None = None
    """The radio is tuned to it from the backoff to the frame's end."""
    backoff: Backoff | None = Backoff()
    """Send only if no sender in range is on the channel."""


class SendResult(IntEnum):
    PENDING = 0
    SENT = 1
    BUSY = 2
    """Every attempt of the backoff sensed a carrier."""
    ABORTED = 3


class ReceivedFrame(NamedTuple):
    frame: bytes
    distance_m: float
    """The signal strength, as the distance in open air that would give it."""
    age_s: float = 0.0
    """The time since the frame ended."""


class FrameRadio(Protocol):
    def tune_radio(self, channel: int, overhears: bool) -> None: ...

    def send_frame(self, transmission: Transmission) -> SendResult: ...

    def receive_frame(self, timeout_s: float) -> ReceivedFrame | None: ...
