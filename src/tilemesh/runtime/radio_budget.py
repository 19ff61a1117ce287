"""One radio's half-duplex air-time budget.

Reserved intervals never overlap, so no node exceeds the bitrate over any window. A frame is
reserved at its own mission time: one that the host hands over late uses the air time that was
idle back then, so lateness neither wastes nor creates capacity.
"""

from collections import defaultdict, deque
from heapq import nlargest
from typing import Final

from tilemesh.protocol.hardware import ClassBytes, TrafficClass
from tilemesh.protocol.mission import FRAME_OVERHEAD_BYTES, RadioSpec
from tilemesh.runtime.records import Counters

MAX_BACKLOG_FRAMES: Final = 8
"""A receiver drops frames while it is behind by more than this many full frames' air time."""
RATE_WINDOW_S: Final = 5.0
_IDLE_GAP_COUNT: Final = 32
_BUSIEST_SENDER_COUNT: Final = 8


def compute_frame_time(radio: RadioSpec) -> float:
    """Return the air time of a full frame in seconds."""
    return (radio.frame_bytes + FRAME_OVERHEAD_BYTES) / radio.bytes_per_s


class RadioBudget:
    def __init__(self, radio: RadioSpec) -> None:
        self._bitrate_kbit_s = radio.bitrate_kbit_s
        self._byte_time_s = 1 / radio.bytes_per_s
        self._max_backlog_s = MAX_BACKLOG_FRAMES * compute_frame_time(radio) + 1e-9
        self._busy_until = 0.0
        self._idle_gaps: deque[list[float]] = deque(maxlen=_IDLE_GAP_COUNT)
        self._intervals: list[tuple[float, float]] = []
        self._peak_busy_s = 0.0
        self._sent_bytes = 0
        self._sent_class_bytes = [0] * len(TrafficClass)
        self._sender_bytes: defaultdict[int, int] = defaultdict(int)
        self._received_class_bytes = [0] * len(TrafficClass)

    def compute_air_time(self, frame_length: int) -> float:
        return (frame_length + FRAME_OVERHEAD_BYTES) * self._byte_time_s

    def reserve_send(self, now: float, frame_length: int, class_bytes: ClassBytes) -> float:
        """Queue a frame behind what the radio is receiving, and return when it has been sent."""
        air_bytes = frame_length + FRAME_OVERHEAD_BYTES
        self._sent_bytes += air_bytes
        for traffic_class, byte_count in class_bytes:
            self._sent_class_bytes[traffic_class] += byte_count
        return self._reserve(now, air_bytes * self._byte_time_s)

    def reserve_receive(
        self, now: float, sender: int, sent_s: float, frame_length: int, class_bytes: ClassBytes
    ) -> float | None:
        """Charge a frame whose sending ended at `sent_s`, and return when it has been received.

        Returns None, and charges nothing, if the radio is too far behind.
        """
        if self._busy_until - now > self._max_backlog_s:
            return None
        air_bytes = frame_length + FRAME_OVERHEAD_BYTES
        self._sender_bytes[sender] += air_bytes
        for traffic_class, byte_count in class_bytes:
            self._received_class_bytes[traffic_class] += byte_count
        duration_s = air_bytes * self._byte_time_s
        return self._reserve(sent_s - duration_s, duration_s)

    def update_counters(self, now: float, counters: Counters) -> None:
        senders = self._sender_bytes
        counters.sent_bytes = _name_classes(self._sent_class_bytes, self._sent_bytes)
        counters.received_bytes = _name_classes(self._received_class_bytes, sum(senders.values()))
        busiest = nlargest(_BUSIEST_SENDER_COUNT, senders, key=senders.__getitem__)
        counters.busiest_senders = {sender: senders[sender] for sender in busiest}
        self._peak_busy_s = max(self._peak_busy_s, self._measure_peak_busy_time())
        peak_share = self._peak_busy_s / RATE_WINDOW_S
        counters.peak_radio_kbit_s = round(peak_share * self._bitrate_kbit_s, 3)
        horizon_s = now - RATE_WINDOW_S - 1
        self._intervals = [interval for interval in self._intervals if interval[1] > horizon_s]

    def _reserve(self, earliest_s: float, duration_s: float) -> float:
        start_s, gaps = self._busy_until, self._idle_gaps
        if earliest_s > start_s:
            gaps.append([start_s, earliest_s])
            start_s = earliest_s
        elif gaps and gaps[-1][1] > earliest_s:
            for gap in gaps:
                gap_start_s, gap_end_s = gap
                if gap_end_s <= earliest_s or gap_end_s <= gap_start_s:
                    continue
                used_s = min(duration_s, gap_end_s - max(gap_start_s, earliest_s))
                gap[1] = gap_end_s - used_s
                self._intervals.append((gap[1], gap_end_s))
                duration_s -= used_s
                if duration_s <= 0:
                    return gap_end_s
        self._busy_until = end_s = start_s + duration_s
        self._intervals.append((start_s, end_s))
        return end_s

    def _measure_peak_busy_time(self) -> float:
        """Return the most air time in any window. Such a window ends with an interval."""
        intervals = self._intervals
        intervals.sort()
        peak_s = busy_s = 0.0
        first = 0
        for start_s, end_s in intervals:
            busy_s += end_s - start_s
            window_start_s = end_s - RATE_WINDOW_S
            while intervals[first][1] <= window_start_s:
                busy_s -= intervals[first][1] - intervals[first][0]
                first += 1
            if busy_s > peak_s:
                peak_s = max(peak_s, busy_s - max(0, window_start_s - intervals[first][0]))
        return peak_s


def _name_classes(class_bytes: list[int], air_bytes: int) -> dict[str, int]:
    named = {
        traffic_class.name.lower(): class_bytes[traffic_class] for traffic_class in TrafficClass
    }
    return named | {"link": air_bytes - sum(class_bytes)}
