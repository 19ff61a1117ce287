"""Suspects a turn of the odometry's yaw when tall walls leave the azimuths that they had before.

It needs no wall that is seen both before and after the turn. A wing at a small angle looks the
same, so the result is only a suspicion. See journal/localization/decisions/pose-steps.md.
"""

import math
from typing import Final

import numpy as np

from tilemesh.localization.planes import Doubles
from tilemesh.model.kernel import Records

OPERATIONS: Final = 20_000
_RIGHT_ANGLE: Final = math.pi / 2
_TURNS_RAD: Final = np.radians(np.outer((-1, 1), np.arange(3, 21))).ravel()
_VARIANCE_FACTOR: Final = 4
"""The azimuths of narrow planes scatter about twice as far as their fits say."""
_MAX_SIGMA_RAD: Final = math.radians(5)
"""Of a wall's azimuth in one frame."""
_ROUGHNESS_RAD: Final = math.radians(0.4)
_YAW_RATE_RAD_S: Final = math.radians(3) / 60
_TYPICAL_YAW_RATE_RAD_S: Final = math.radians(1) / 60
"""The first bounds a heading's error, and the second weighs its sightings."""
_OUTLIER_DENSITY: Final = 0.3 / _RIGHT_ANGLE
_FRAME_COST: Final = 0.3
"""All frames share the error of a heading, so weak evidence must not add up."""
_MAX_FRAME_SCORE: Final = 4.0
_MIN_SCORE: Final = 9.0
"""Log-likelihood ratios of a turn against none. A suspicion takes three frames."""
_REFUTING_RATIO: Final = -3.0
"""A frame with a lower log-likelihood ratio precedes the turn. Columns alone seldom give one."""
_GATE: Final = 2.5
"""In standard deviations."""
_MAX_HEADING_COUNT: Final = 6
_MIN_SIGHTING_COUNT: Final = 3
_SHARE_GAIN: Final = 0.1
_MIN_AGREEING_SHARE: Final = 0.7
"""Of the recent frames. Below it, the walls have no common azimuths, as in a round room."""
_HEADING_DTYPE: Final = np.dtype(
    [
        ("azimuth", float),
        ("variance", float),
        ("count", int),
        ("seen_s", float),  # The weighted mean time of its sightings, since which the yaw drifts.
    ]
)


def _wrap_angles(angles_rad: Doubles) -> Doubles:
    return (angles_rad + _RIGHT_ANGLE / 2) % _RIGHT_ANGLE - _RIGHT_ANGLE / 2


class HeadingCheck:
    """A *heading* is an azimuth, modulo a right angle and in the odometry's frame, of some walls.

    Each possible turn has a cumulative sum of its log-likelihood ratio, which stops at 0.
    """

    def __init__(self) -> None:
        self._headings = np.zeros(0, _HEADING_DTYPE)
        self._scores = np.zeros(len(_TURNS_RAD))
        self._agreeing_share = 1.0
        self._refuted_s = np.zeros(len(_TURNS_RAD))
        """For each turn, the time of the last frame that refuted it."""
        self._suspected_wall = 0.0, 0.0
        """The azimuth and the variance of the wall that completed the suspicion."""
        self.suspected_s: float | None = None
        """While a turn is suspected, the time of the last frame that refuted it."""

    @property
    def is_alert(self) -> bool:
        """Whether the latest walls favour a turn, so that every frame should be checked."""
        return bool(self._scores.max() > 1)

    def clear_headings(self) -> None:
        self._headings, self._scores[:], self.suspected_s = self._headings[:0], 0, None

    def check_walls(self, now: float, walls: Records, tilt_rad: float) -> None:
        """`walls` are the planes of one frame, and `tilt_rad` is its attitude noise."""
        walls = walls[_VARIANCE_FACTOR * walls["azimuth_variance"] < _MAX_SIGMA_RAD**2]
        if not len(walls):
            return
        azimuths = np.arctan2(walls["normal"][:, 1], walls["normal"][:, 0])
        variances = _VARIANCE_FACTOR * walls["azimuth_variance"] + _ROUGHNESS_RAD**2 + tilt_rad**2
        self._update_scores(now, azimuths, variances)
        if self.suspected_s is None and self._scores.max() > _MIN_SCORE:
            self.suspected_s = float(self._refuted_s[self._scores.argmax()])
            self._suspected_wall = float(azimuths[variances.argmin()]), float(variances.min())
        elif not self.is_alert:
            if self.suspected_s is not None:  # That wall is truly at another angle.
                self._add_heading(now, *self._suspected_wall, _MIN_SIGHTING_COUNT)
            self.suspected_s = None
            self._update_headings(now, azimuths, variances)

    def _compute_variances(self, now: float, headings: Records, variances: Doubles) -> Doubles:
        """Return the variance of each wall's residual to each of `headings`."""
        drifts_rad = _YAW_RATE_RAD_S * (now - headings["seen_s"])
        return np.asarray(variances[:, None] + headings["variance"] + drifts_rad**2)

    def _update_scores(self, now: float, azimuths: Doubles, variances: Doubles) -> None:
        headings = self._headings[self._headings["count"] >= _MIN_SIGHTING_COUNT]
        if not len(headings) or self._agreeing_share < _MIN_AGREEING_SHARE:
            self._refuted_s[:] = now  # The headings that these frames teach include any turn.
            return
        variances = self._compute_variances(now, headings, variances)
        turns_rad = np.append(0, _TURNS_RAD)[:, None, None]
        residuals = _wrap_angles(azimuths[:, None] - headings["azimuth"] - turns_rad)
        densities = np.exp(-(residuals**2) / variances / 2) / np.sqrt(math.tau * variances)
        likelihoods = np.log(densities.max(axis=2) + _OUTLIER_DENSITY).sum(axis=1)
        ratios = np.minimum(likelihoods[1:] - likelihoods[0] - _FRAME_COST, _MAX_FRAME_SCORE)
        self._scores = (self._scores + ratios).clip(0, _MIN_SCORE + _MAX_FRAME_SCORE)
        self._refuted_s[ratios < _REFUTING_RATIO] = now

    def _update_headings(self, now: float, azimuths: Doubles, variances: Doubles) -> None:
        headings = self._headings
        residuals = _wrap_angles(azimuths[:, None] - headings["azimuth"])
        is_near = residuals**2 < _GATE**2 * self._compute_variances(now, headings, variances)
        is_agreeing = is_near[:, headings["count"] >= _MIN_SIGHTING_COUNT].any()
        self._agreeing_share += _SHARE_GAIN * (is_agreeing - self._agreeing_share)
        indices = (is_near * headings["count"]).argmax(axis=1) if len(headings) else None
        for index, heading in enumerate(headings):
            if (is_own := is_near[:, index] & (indices == index)).any():
                wall, age_s = np.where(is_own, variances, np.inf).argmin(), now - heading["seen_s"]
                prior_variance = heading["variance"] + (_TYPICAL_YAW_RATE_RAD_S * age_s) ** 2
                gain = prior_variance / (prior_variance + variances[wall])
                heading["azimuth"] += gain * residuals[wall, index]
                heading["variance"] *= (1 - gain) ** 2
                heading["variance"] += gain**2 * variances[wall]
                heading["seen_s"] += gain * age_s
                heading["count"] += 1
        if (is_new := ~is_near.any(axis=1)).any():
            wall = np.where(is_new, variances, np.inf).argmin()
            self._add_heading(now, azimuths[wall], variances[wall], 1)

    def _add_heading(self, now: float, azimuth: float, variance: float, count: int) -> None:
        kept = np.sort(self._headings, order="seen_s")[1 - _MAX_HEADING_COUNT :]
        self._headings = np.append(kept, np.array((azimuth, variance, count, now), _HEADING_DTYPE))
