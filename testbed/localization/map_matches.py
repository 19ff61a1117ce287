"""Flies scouts whose odometry has a rigid error beside a map that other flights have written."""

import math
from dataclasses import replace
from functools import cache
from typing import NamedTuple

import numpy as np

from tilemesh.evaluation.scoring.true_surface import TrueSurface
from tilemesh.localization.localizer import Localizer
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.geometry import compute_yaw_rotation
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.pose_error import BASE_UNCERTAINTY_M

WRITE_INTERVAL_FRAMES = 12
MIN_NOVELTY_M2 = 1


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
        self._model, self._states, self._views = SceneModel(), {}, {}
        for node_id in self.scout_ids:
            self._write_flight(node_id, mapped_s)

    def _create_localizer(self, start):
        levels_m = self.world.building.floor_levels_m
        return Localizer(self.world.grid, levels_m, 1, start, self.odometry)

    def _write_flight(self, node_id, until_s):
        store, localizer = SampleStore(self.world.grid), self._create_localizer("surveyed")
        for index, t in enumerate(self.world.get_frame_times(node_id, until_s)):
            store.add_frame(localizer.correct_frame(t, self.render_frame(node_id, index)))
        for tile in store.list_tiles():
            self._write_tile(store, tile)

    def _write_tile(self, store, tile):
        """Return the view that the delta was based on."""
        model, base = self._model, self.get_view(tile)
        store.record_view(tile, base)
        if payload := model.fit_delta(store.take_samples(tile), base).payload:
            state = self._states.get(tile) or model.create_state()
            self._states[tile] = model.merge_delta(state, base, payload)
            del self._views[tile]
        return base

    def get_view(self, tile):
        if tile not in self._views:
            state = self._states.get(tile) or self._model.create_state()
            self._views[tile] = self._model.build_view(state, Quality.GEOMETRY)
        return self._views[tile]

    def fly_sortie(self, offset_m, yaw_deg, flight_s):
        """Fly and map again, with one error about the entrance. Return a record for each frame."""
        rows, pivot = [], np.array(self.world.flight_plan.stations[0].position)
        for node_id in self.scout_ids:
            flight, localizer = (
                self.world.flight_plan.flights[node_id],
                self._create_localizer("placed"),
            )
            store = SampleStore(self.world.grid)
            for index, t in enumerate(
                self.world.get_frame_times(node_id, flight.launch_s + flight_s)
            ):
                frame = displace_frame(self.render_frame(node_id, index), pivot, offset_m, yaw_deg)
                frame = localizer.correct_frame(t, frame)
                error_m = math.dist(frame.position, flight.get_position(t))
                radius_m = max(localizer.uncertainty_m, BASE_UNCERTAINTY_M)
                rows.append(
                    (node_id, t - flight.launch_s, localizer.is_verified, error_m, radius_m)
                )
                for tile in localizer.list_match_tiles(t):
                    localizer.record_view(t, tile, self.get_view(tile))
                if localizer.is_verified:
                    store.pose_error_m = localizer.uncertainty_m
                    store.add_frame(frame)
                for tile in store.list_tiles() if index % WRITE_INTERVAL_FRAMES == 0 else ():
                    if store.get_novelty(tile) > MIN_NOVELTY_M2:
                        localizer.record_view(t, tile, self._write_tile(store, tile))
        return np.rec.fromrecords(rows, names="node_id,flown_s,is_verified,error_m,radius_m")

    def measure_precision(self):
        """Return the share of the map's vertices within 0.15 m of the true surface."""
        grid, extract = self.world.grid, self._model.extract_surface
        vertices = [extract(grid, tile, self.get_view(tile)).vertices for tile in self._states]
        truth = TrueSurface(self.world.building, grid.cell_m, 0.15)
        return (truth.measure_distances(np.concatenate(vertices).astype(float), 0.15) < 0.15).mean()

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
