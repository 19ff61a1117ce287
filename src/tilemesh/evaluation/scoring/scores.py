"""The scorer's results, and the rules that decide whether a map is usable and detailed."""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import takewhile
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from tilemesh.evaluation.scoring import thresholds
from tilemesh.world.recording.tracking import MAX_CONFLICT_SHARE

FLOOR_MEASURES: Final = ("recall", "precision", "detail_recall", "detail_precision")


class FloorScore(msgspec.Struct, frozen=True):
    floors: tuple[int, ...]
    """One floor, or several that are scored together."""
    precision: float
    recall: float
    detail_precision: float | None
    """None: the reference has no detail on this floor."""
    detail_recall: float | None

    @property
    def label(self) -> str:
        return "+".join(map(str, self.floors))


class Failure(msgspec.Struct, frozen=True):
    condition: int
    """1 to 4, as numbered in docs/scoring.md."""
    measure: str
    floor: int | None
    value: float
    limit: float

    def __str__(self) -> str:
        if self.measure == "path":
            return f"no free path to floor {self.floor}"
        location = "" if self.floor is None else f" on floor {self.floor}"
        relation = ">" if self.value > self.limit else "<"
        return f"{self.measure} {self.value:.3f} {relation} {self.limit:.2f}{location}"


class SpaceScore(msgspec.Struct, frozen=True):
    open_hole_share: float | None
    unreachable_floors: tuple[int, ...]
    false_free_share: float
    free_recall: float | None


class ColorScore(msgspec.Struct, frozen=True):
    psnr_db: float | None = None
    flat_psnr_db: float | None = None
    target_read_share: float | None = None
    """None: the building has no targets."""

    @property
    def is_legible(self) -> bool:
        share = self.target_read_share
        return share is not None and share >= thresholds.MIN_TARGET_READ_SHARE

    @property
    def is_detailed(self) -> bool:
        if self.psnr_db is None or self.flat_psnr_db is None:
            return False
        has_gain = self.psnr_db - self.flat_psnr_db >= thresholds.MIN_COLOR_GAIN_DB
        return has_gain and (self.is_legible or self.target_read_share is None)


class ScoreSample(msgspec.Struct, frozen=True):
    """The scores of the map at mission time `t`."""

    t: float
    floors: tuple[FloorScore, ...]
    space: SpaceScore | None
    """None for a recording."""
    failures: tuple[Failure, ...]
    color: ColorScore = ColorScore()

    @property
    def is_usable(self) -> bool:
        return not self.failures

    @property
    def is_detailed(self) -> bool:
        return self.is_usable and self.color.is_detailed

    def get_minimum(self, measure: str) -> float | None:
        """Return the lowest value of a `FloorScore` field over the floors that have one."""
        values = (getattr(floor, measure) for floor in self.floors)
        return min((value for value in values if value is not None), default=None)


class DelayQuantiles(msgspec.Struct, frozen=True):
    """None: infinite, since that share never reached the tablet."""

    p50: float | None
    p90: float | None


class FinalScores(msgspec.Struct, frozen=True, kw_only=True):
    """None means that there was nothing to measure, except for times, where it means never."""

    time_to_usable_s: float | None
    time_to_legible_s: float | None = None
    time_to_detailed_s: float | None = None
    flight_bound_s: float | None
    explored_s: float | None = None
    reference_coverage: float | None
    reference_point_count: int
    precision_min: float | None
    recall_min: float | None
    detail_precision_min: float | None
    detail_recall_min: float | None
    open_hole_share: float | None
    false_free_share: float | None
    free_recall: float | None
    failures: tuple[str, ...]
    """Why the final map is not usable."""
    f_score_10cm: float
    color_psnr_db: float | None
    flat_color_psnr_db: float | None = None
    target_read_share: float | None = None
    final_recall: float | None
    backlog_recall: float | None
    backlog_point_count: int
    dropout_recall: float | None
    surface_delay_s: DelayQuantiles


def list_failures(
    floors: Sequence[FloorScore], space: SpaceScore | None, frame_conflict_share: float = 0.0
) -> tuple[Failure, ...]:
    """Return every limit that the scores miss. Without `space`, only condition 1 applies."""
    failures = list(_check_floors(floors, 1, ("precision", "recall"), thresholds.MIN_SURFACE_SCORE))
    if frame_conflict_share > MAX_CONFLICT_SHARE:
        # Precision and recall are then measured against frames that are wrong themselves.
        failures.append(
            Failure(1, "frame_conflict_share", None, frame_conflict_share, MAX_CONFLICT_SHARE)
        )
    if space is None:
        return tuple(failures)
    failures += _check_floors(
        floors, 2, ("detail_precision", "detail_recall"), thresholds.MIN_DETAIL_SCORE
    )
    failures += _check_minimum(
        3, "open_hole_share", None, space.open_hole_share, thresholds.MIN_OPEN_HOLE_SHARE
    )
    failures += (Failure(3, "path", floor, 0.0, 1.0) for floor in space.unreachable_floors)
    if space.false_free_share > (limit := thresholds.MAX_FALSE_FREE_SHARE):
        failures.append(Failure(4, "false_free_share", None, space.false_free_share, limit))
    failures += _check_minimum(
        4, "free_recall", None, space.free_recall, thresholds.MIN_FREE_RECALL
    )
    return tuple(failures)


def summarize_delays(delays_s: NDArray[np.floating]) -> DelayQuantiles:
    if len(delays_s) == 0:
        return DelayQuantiles(None, None)
    quantiles = np.quantile(delays_s, (0.5, 0.9), method="inverted_cdf").tolist()
    return DelayQuantiles(*(round(q, 2) if math.isfinite(q) else None for q in quantiles))


def compute_psnr(squared_errors: NDArray[np.floating]) -> float | None:
    if len(squared_errors) == 0:
        return None
    # 1/12 is the squared error of rounding to 8 bits; it bounds the PSNR at 58.9 dB.
    return 10 * math.log10(255**2 / max(float(squared_errors.mean(dtype=np.float64)), 1 / 12))


def find_usable_time(samples: Sequence[ScoreSample]) -> float | None:
    return _find_stable_time(samples, lambda sample: sample.is_usable)


def find_legible_time(samples: Sequence[ScoreSample]) -> float | None:
    return _find_stable_time(samples, lambda sample: sample.is_usable and sample.color.is_legible)


def find_detailed_time(samples: Sequence[ScoreSample]) -> float | None:
    return _find_stable_time(samples, lambda sample: sample.is_detailed)


def _find_stable_time(
    samples: Sequence[ScoreSample], predicate: Callable[[ScoreSample], bool]
) -> float | None:
    """Return the time of the first sample from which all samples satisfy `predicate`."""
    return min((sample.t for sample in takewhile(predicate, reversed(samples))), default=None)


def _check_floors(
    floors: Sequence[FloorScore], condition: int, measures: Sequence[str], limit: float
) -> Iterator[Failure]:
    for floor in floors:
        for measure in measures:
            value = getattr(floor, measure)
            yield from _check_minimum(condition, measure, floor.floors[0], value, limit)


def _check_minimum(
    condition: int, measure: str, floor: int | None, value: float | None, limit: float
) -> Iterator[Failure]:
    if value is not None and value < limit:
        yield Failure(condition, measure, floor, value, limit)
