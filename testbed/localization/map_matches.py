"""Flies scouts whose odometry has a rigid error beside a map that other flights have written."""

import math
from dataclasses import replace
from functools import cache
from typing import NamedTuple

import numpy as np

from tilemesh.localization.localizer import Localizer
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.geometry import compute_yaw_rotation
from tilemesh.protocol.messages import Quality


class Outcome(NamedTuple):
    delay_s: float
    """From the error until the pose is verified again: 0 if it always was, inf if never."""
    error_m: float
    error_deg: float
    is_shifted: bool


def displace_frame(frame, pivot, offset_m, yaw_deg):
    """Return `frame` in coordinates that are turned about `pivot`, and then moved."""
    rotation = compute_yaw_rotation(math.radians(yaw_deg))
    position = rotation @ (frame.position - pivot) + pivot + offset_m
    return replace(frame, position=position, rotation=rotation @ frame.rotation)


class MappedWorld:
    def __init__(self, world, mapped_s):
        """The map holds what all scouts see until `mapped_s`."""
        self.world, self.render_frame = world, cache(world.render_frame)
        self.scout_ids = [n for n in world.flight_plan.flights if len(world.get_frame_times(n))]
        self.odometry = world.scenario.declared_odometry
        self._model, self._states = SceneModel(), {}
        for node_id in self.scout_ids:
            self._write_flight(node_id, mapped_s)
        self.get_view = cache(self._build_view)

    def _create_localizer(self, start):
        levels_m = self.world.building.floor_levels_m
        return Localizer(self.world.grid, levels_m, 1, start, self.odometry)

    def _build_view(self, tile):
        state = self._states.get(tile) or self._model.create_state()
        return self._model.build_view(state, Quality.GEOMETRY)

    def _write_flight(self, node_id, until_s):
        model, store = self._model, SampleStore(self.world.grid)
        localizer = self._create_localizer("surveyed")
        for index, t in enumerate(self.world.get_frame_times(node_id, until_s)):
            store.add_frame(localizer.correct_frame(t, self.render_frame(node_id, index)))
        for tile in store.list_tiles():
            state, base = self._states.get(tile) or model.create_state(), self._build_view(tile)
            store.record_view(tile, base)
            if payload := model.fit_delta(store.take_samples(tile), base).payload:
                self._states[tile] = model.merge_delta(state, base, payload)

    def fly_scout(self, node_id, start, error_s, offset_m=(0, 0, 0), yaw_deg=0, timeout_s=40):
        """The error begins at `error_s`. So does the localizer, unless `start` is "surveyed"."""
        flight, localizer = self.world.flight_plan.flights[node_id], self._create_localizer(start)
        pivot, was_unverified = np.array(flight.get_position(error_s)), start != "surveyed"
        first_s = error_s - 20 * (start == "surveyed")
        for index, t in enumerate(self.world.get_frame_times(node_id, error_s + timeout_s)):
            if t < first_s:
                continue
            frame = self.render_frame(node_id, index)
            if t >= error_s:
                frame = displace_frame(frame, pivot, offset_m, yaw_deg)
            frame = localizer.correct_frame(t, frame)
            was_unverified |= not localizer.is_verified and t >= error_s
            if was_unverified and localizer.is_verified:
                break
            for tile in localizer.list_match_tiles(t):
                localizer.record_view(t, tile, self.get_view(tile))
        position, rotation = flight.get_pose(t)
        turn = frame.rotation @ np.transpose(rotation)
        return Outcome(
            (t - error_s) * was_unverified if localizer.is_verified else math.inf,
            math.dist(frame.position, position),
            abs(math.degrees(math.atan2(turn[1, 0], turn[0, 0]))),
            localizer.shift_count > 0,
        )
