"""Sums the views of one warm object, and judges whether it is a person.

Each cue is a factor from 0 to 1, and their product is the confidence. It ranks candidates, and is
no probability. journal/model/decisions/person-detector.md has what each cue gains.
"""

import math
from typing import Final

import numpy as np

from tilemesh.model.findings.warm_regions import MAX_BODY_C, SurfaceCues, WarmRegion
from tilemesh.protocol.geometry import Vector

# Each pair has the value at which a cue is 0, and the value at which it is 1.
_BODY_EXCESS_K: Final = -0.5, 1.5
_CONTRAST_K: Final = 6.5, 9.5
_HOT_C: Final = MAX_BODY_C, 36.0
_HOT_SHARE: Final = 0.2, 0.1
"""Of the pixels, those of hot views. From afar, a person merges with a hot object behind."""
_PIXEL_COUNT: Final = 1.0, 4.0
_AREA_M2: Final = 2.6, 1.6
_LENGTH_M: Final = 3.4, 2.2
_FLUSH_SHARE: Final = 0.3, 0.15
_HEIGHT_M: Final = 0.07, 0.16
_SOLID_PIXEL_COUNT: Final = 8.0, 22.0
_UPWARD_SHARE: Final = 0.8, 0.95
_PLANE_SHARE: Final = 0.55, 0.8
_OUTLINE_SHARE: Final = 0.1, 0.35
_ASPECT_RATIO: Final = 0.15, 0.35
_COLOR_SPREAD: Final = 0.0, 16.0
_MIN_PEAK_C: Final = 1.0
"""A report has no sign, and 0 stands for no thermal image."""
_DETECTION_PIXEL_COUNT: Final = 4.0
"""The weight of a driver's detection in the position."""


def _ramp(value: float, limits: tuple[float, float]) -> float:
    return min(max((value - limits[0]) / (limits[1] - limits[0]), 0.0), 1.0)


class Track:
    def __init__(self, now: float, position: Vector) -> None:
        self.position, self._origin = position, np.array(position)
        self.seen_at = now
        self.frame_count = 0
        self.pixel_count = 0.0
        """Warm pixels, summed over the frames."""
        self.peak_c = self.area_m2 = self._contrast_k = self._driver_confidence = 0.0
        self._region_pixel_count = self._hot_pixel_count = 0.0
        self._core_c = self._excess_k = -math.inf
        self._cue_sums = np.zeros(len(SurfaceCues._fields))
        self._moments = np.zeros((4, 4))
        """Of the homogeneous points, weighted for the shape: near views and full pixels count."""

    @property
    def is_hot(self) -> bool:
        return self._hot_pixel_count > _HOT_SHARE[0] * self.pixel_count

    def add_region(self, now: float, region: WarmRegion) -> None:
        pixel_count = float(region.shares.sum())
        self._add_view(now, region.position, pixel_count)
        if region.is_hot:
            self._hot_pixel_count += pixel_count
            return
        self._region_pixel_count += pixel_count
        self._cue_sums += pixel_count * np.array(region.cues)
        self.peak_c = max(self.peak_c, region.peak_c, _MIN_PEAK_C)
        self._core_c = max(self._core_c, region.core_c)
        self._excess_k = max(self._excess_k, region.excess_k)
        self._contrast_k = max(self._contrast_k, region.contrast_k)
        area_m2 = float(region.shares @ region.areas_m2)
        if pixel_count < _PIXEL_COUNT[1]:  # At a grazing angle, one pixel exceeds a body's area.
            area_m2 = min(area_m2, _AREA_M2[1])
        self.area_m2 = max(self.area_m2, area_m2)
        points = np.column_stack([region.points - self._origin, np.ones(len(region.points))])
        self._moments += points.T * (np.square(region.shares) / region.areas_m2) @ points

    def add_detection(self, now: float, position: Vector, confidence: float) -> None:
        self._add_view(now, position, _DETECTION_PIXEL_COUNT)
        self._driver_confidence = max(self._driver_confidence, confidence)

    def compute_confidence(self) -> float:
        if not self._region_pixel_count:
            return self._driver_confidence
        cues = SurfaceCues(*(self._cue_sums / self._region_pixel_count).tolist())
        length_m, width_m, height_m = self._measure_extent()
        # Any solid of a body's temperature and size counts. A few pixels at an edge look solid too.
        solid = _ramp(cues.flush_share, _FLUSH_SHARE) * _ramp(height_m, _HEIGHT_M)
        solid *= _ramp(self._region_pixel_count, _SOLID_PIXEL_COUNT)
        # A body that is flush with debris lies level, has an outline and colours, and is no pipe.
        flat = _ramp(cues.upward_share, _UPWARD_SHARE) * _ramp(cues.plane_share, _PLANE_SHARE)
        flat *= _ramp(width_m / length_m, _ASPECT_RATIO)
        flat *= _ramp(cues.outline_share, _OUTLINE_SHARE) * _ramp(cues.color_spread, _COLOR_SPREAD)
        body = _ramp(self._excess_k, _BODY_EXCESS_K)
        confidence = max(body * solid, max(body, _ramp(self._contrast_k, _CONTRAST_K)) * flat)
        confidence *= _ramp(self._core_c, _HOT_C) * _ramp(self._region_pixel_count, _PIXEL_COUNT)
        confidence *= _ramp(self.area_m2, _AREA_M2) * _ramp(length_m, _LENGTH_M)
        confidence *= _ramp(self._hot_pixel_count / self.pixel_count, _HOT_SHARE)
        return max(confidence, self._driver_confidence)

    def _add_view(self, now: float, position: Vector, pixel_count: float) -> None:
        self.frame_count += now > self.seen_at or not self.frame_count
        self.seen_at, self.pixel_count = now, self.pixel_count + pixel_count
        offset = np.subtract(position, self.position) * pixel_count / self.pixel_count
        self.position = tuple((offset + self.position).tolist())

    def _measure_extent(self) -> tuple[float, float, float]:
        """Return the two longest sides and the height of a box with the same second moments."""
        moments = self._moments / self._moments[3, 3]
        covariance = moments[:3, :3] - np.outer(moments[3, :3], moments[3, :3])
        variances = *np.linalg.eigvalsh(covariance)[1:], covariance[2, 2]
        width_m, length_m, height_m = (math.sqrt(12 * max(value, 1e-6)) for value in variances)
        return length_m, width_m, height_m
