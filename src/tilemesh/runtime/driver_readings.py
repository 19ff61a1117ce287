"""Checks what a driver on the hardware API reports, so that no odd reading reaches a node."""

import dataclasses
import math
from collections.abc import Iterable
from typing import Final

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tilemesh.protocol.geometry import Vector
from tilemesh.protocol.hardware import Detection, FlightPhase, FlightState, SensorFrame
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.radio import RadioEvent, Reception

_MIN_READING_C: Final = -100.0
"""A lower value stands for a missing pixel, as 0 K does."""
_MAX_MEDIAN_C: Final = 200


class ReadingFilter:
    """An invalid reading is counted, and the last valid one or the plan's value stands in."""

    def __init__(self, plan: MissionPlan, sensor_range_m: float) -> None:
        self.invalid_count = 0
        self._sensor_range_m, self._distance_m = sensor_range_m, plan.radio.range_m / 2
        self._position = plan.entrance
        self._state = FlightState(FlightPhase.WAITING, 0.0, math.inf, False)

    def filter_position(self, position: Vector) -> Vector:
        if self._count_unless(np.isfinite(values := np.array(position, np.float64)).all()):
            self._position = tuple(values.tolist())
        return self._position

    def filter_state(self, state: FlightState) -> FlightState:
        has_time = self._count_unless(not math.isnan(state.remaining_s))
        self._state = FlightState(
            FlightPhase(state.phase),
            self._filter_number(state.yaw_rad, self._state.yaw_rad),
            max(0.0, float(state.remaining_s)) if has_time else self._state.remaining_s,
            bool(state.has_autopilot),
        )
        return self._state

    def filter_frame(self, frame: SensorFrame) -> SensorFrame | None:
        """Return None for a frame without a valid pose and intrinsics.

        The arrays are copied, since Numba would compile again for a read-only one or another dtype.
        """
        numbers = np.hstack([frame.position, np.ravel(frame.rotation), frame.intrinsics])
        if not self._count_unless(np.isfinite(numbers).all() and all(frame.intrinsics[:2])):
            return None
        fx, fy, cx, cy = map(float, frame.intrinsics)
        return dataclasses.replace(
            frame,
            depth=np.array(frame.depth, np.float32, order="C"),
            position=np.array(frame.position, np.float64),
            rotation=np.array(frame.rotation, np.float64, order="C"),
            intrinsics=(fx, fy, cx, cy),
            color=np.broadcast_to(frame.color, (*frame.depth.shape, 3)).astype(np.uint8, order="C"),
            range_m=self._filter_number(frame.range_m, self._sensor_range_m),
            thermal=None if frame.thermal is None else self._filter_thermal(frame.thermal),
            detections=self._filter_detections(frame.detections),
        )

    def _filter_thermal(self, image: NDArray[np.float32]) -> NDArray[np.float32] | None:
        """An image in kelvin or in raw counts is dropped, since it would never show a person."""
        image = np.array(image, np.float32, order="C")
        has_reading = np.isfinite(image) & (image > _MIN_READING_C)
        values_c = image[has_reading]
        is_celsius = not values_c.size or np.median(values_c) < _MAX_MEDIAN_C
        if not self._count_unless(image.ndim == 2 and image.size > 0 and is_celsius):
            return None
        return np.where(has_reading, image, np.float32("nan"))

    def _filter_detections(
        self, detections: Iterable[Detection] | None
    ) -> tuple[Detection, ...] | None:
        """If none of them is valid, the frame does not count as searched."""
        if detections is None:
            return None
        detections, valid_detections = tuple(detections), []
        for box, confidence in detections:
            left, top, right, bottom = np.clip(box, 0, 1).tolist()
            if self._count_unless(left < right and top < bottom and 0 <= confidence <= 1):
                valid_detections.append(Detection((left, top, right, bottom), float(confidence)))
        return tuple(valid_detections) if valid_detections or not detections else None

    def filter_event(self, event: RadioEvent) -> RadioEvent:
        distance_m = self._filter_number(event.distance_m, self._distance_m)
        if isinstance(event, Reception):
            return replace(event, distance_m=distance_m)
        channel_load = self._filter_number(event.channel_load, 0.0)
        return replace(event, distance_m=distance_m, channel_load=channel_load)

    def _filter_number(self, value: float, default: float) -> float:
        return float(value if self._count_unless(math.isfinite(value)) else default)

    def _count_unless(self, is_valid: bool | np.bool_) -> bool:
        self.invalid_count += not is_valid
        return bool(is_valid)
