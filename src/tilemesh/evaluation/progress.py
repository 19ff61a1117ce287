"""Combines live scores and telemetry into the state that a display shows."""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import Final

from tilemesh.evaluation.scoring.scores import ScoreSample, find_usable_time
from tilemesh.evaluation.scoring.scoring_process import ScoringProcess
from tilemesh.evaluation.scoring.thresholds import SAMPLE_INTERVAL_S, STOP_AFTER_USABLE_S
from tilemesh.runtime.records import Telemetry
from tilemesh.scenario.schema import Scenario

_RADIO_WINDOW_RECORD_COUNT: Final = 4
_SILENCE_S: Final = 8.0
"""A node without telemetry for this long is down, and its last record says nothing current."""


@dataclass(frozen=True, kw_only=True)
class Progress:
    """A mission at time `t`."""

    t: float
    sample: ScoreSample | None
    """The latest score, a few seconds older than `t`."""
    usable_since_s: float | None
    acknowledged_count: int
    refused_count: int
    radio_use: Mapping[str, float]
    """By node name, the share of its radio's budget that it used in the last seconds."""
    viewer_url: str | None
    """Of tablet 0."""
    further_viewer_urls: Mapping[str, str] = field(default_factory=dict)
    """By tablet name."""
    has_ended: bool = False
    """True in the last call: the nodes have stopped, and scoring and the audit begin."""


@dataclass(kw_only=True)
class ProgressMonitor:
    """A `RunOptions.monitor`."""

    scenario: Scenario
    scoring: ScoringProcess
    stop_when_usable: bool
    is_synchronous: bool
    """Wait for the scorer when the run may stop, so that a simulation's end is repeatable."""
    viewer_url: str | None
    on_progress: Callable[[Progress], None] | None
    further_viewer_urls: Mapping[str, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._recent: dict[tuple[str, int], deque[Telemetry]] = {}
        self._progress: Progress | None = None

    def __call__(self, t: float, telemetry: Mapping[str, Telemetry]) -> bool:
        self.scoring.refresh_samples(wait=self.is_synchronous and self._may_stop(t))
        samples = self.scoring.samples
        usable_s = find_usable_time(samples)
        if self.on_progress:
            radio_use = {name: self._track_radio_use(t, r) for name, r in telemetry.items()}
            deltas = [boot[-1].status.get("deltas", {}) for boot in self._recent.values()]
            self._progress = Progress(
                t=t,
                sample=samples[-1] if samples else None,
                usable_since_s=usable_s,
                acknowledged_count=sum(counts.get("acknowledged", 0) for counts in deltas),
                refused_count=sum(counts.get("refused", 0) for counts in deltas),
                radio_use=radio_use,
                viewer_url=self.viewer_url,
                further_viewer_urls=self.further_viewer_urls,
            )
            self.on_progress(self._progress)
        if not self.stop_when_usable or usable_s is None:
            return False
        return samples[-1].t - usable_s >= STOP_AFTER_USABLE_S

    def announce_end(self, end_s: float) -> None:
        if self.on_progress and self._progress:
            self.on_progress(
                replace(
                    self._progress, t=end_s, viewer_url=None, further_viewer_urls={}, has_ended=True
                )
            )

    def _may_stop(self, t: float) -> bool:
        """Return whether the samples that are still missing could end the run at `t`."""
        samples = self.scoring.samples
        usable_s = find_usable_time(samples)
        earliest_s = len(samples) * SAMPLE_INTERVAL_S if usable_s is None else usable_s
        return t >= earliest_s + STOP_AFTER_USABLE_S

    def _track_radio_use(self, t: float, record: Telemetry) -> float:
        records = self._recent.setdefault(
            (record.node, record.boot), deque([record], _RADIO_WINDOW_RECORD_COUNT)
        )
        if record.t > records[-1].t:
            records.append(record)
        if t - record.t > _SILENCE_S:
            return 0.0
        budget_bytes = (record.t - records[0].t) * self.scenario.radio.create_spec().bytes_per_s
        used_bytes = _count_air_bytes(record) - _count_air_bytes(records[0])
        return used_bytes / budget_bytes if budget_bytes > 0 else 0.0


def _count_air_bytes(record: Telemetry) -> int:
    return sum(record.counters.sent_bytes.values()) + sum(record.counters.received_bytes.values())
