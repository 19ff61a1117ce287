"""Flies a world's scouts against one in-memory map, with no radio.

It yields the deltas and views on which the shipped model is trained and benchmarked.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Final, NamedTuple

from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes, Records
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import SceneModel
from tilemesh.protocol.geometry import TileGrid, Vector
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import Quality
from tilemesh.world.world import World

_WRITE_CHECK_PERIOD_FRAMES: Final = 4
_MIN_NOVELTY_M2: Final = 0.15
_NOVELTY_DELAY_M2_S: Final = 8.0
"""A tile is written no sooner than this divided by its novelty."""


class Write(NamedTuple):
    """One fetched base, and the delta fitted on it; `payload` is empty if nothing was new."""

    t: float
    tile: int
    base: TileView
    payload: bytes


class Observation(NamedTuple):
    """The time and the scout of a frame, and then the arguments of a `SampleObserver`."""

    t: float
    node_id: int
    tile: int
    samples: Records
    camera: Vector
    focal_length: float


@dataclass
class OfflineSwarm:
    world: World
    model: SceneModel
    base_quality: Quality = Quality.GEOMETRY
    base_age: int = 0
    """How many versions old each base is."""
    write_delay_s: float = 12.0
    keep_redundant: bool = False
    is_noisy: bool = True
    paint_frame: Callable[[SensorFrame], Bytes] | None = None
    """Given the frame of an ideal sensor, it returns the colours to use instead."""
    transform_frame: Callable[[SensorFrame], SensorFrame] = lambda frame: frame
    grid: TileGrid | None = None
    """Replaces the world's grid, for frames that `transform_frame` moves."""
    versions: dict[int, list[TileState]] = field(default_factory=dict)
    """Each tile's states, from version 0."""
    observations: list[Observation] | None = None
    """If not None, it collects all samples."""

    def run_until(self, until_s: float) -> Iterator[Write]:
        """Feed all frames before `until_s` in order of time, then flush every buffer."""
        world, grid = self.world, self.grid or self.world.grid
        frames = sorted(
            (t, node_id, index)
            for node_id in world.flight_plan.flights
            for index, t in enumerate(world.get_frame_times(node_id, until_s).tolist())
        )
        stores = defaultdict[int, SampleStore](lambda: SampleStore(grid, self.keep_redundant))
        first_seen_s = defaultdict[int, dict[int, float]](dict)
        for t, node_id, index in frames:
            store, pending = stores[node_id], first_seen_s[node_id]
            frame = world.render_frame(node_id, index, self.is_noisy)
            if self.paint_frame is not None:
                ideal_frame = world.render_frame(node_id, index, noisy=False)
                frame = replace(frame, color=self.paint_frame(ideal_frame))
            observer = partial(self._record_observation, t, node_id)
            for tile in store.add_frame(self.transform_frame(frame), observer, t).tiles:
                pending.setdefault(tile, t)
            for tile, seen_s in list(pending.items()):
                if index % _WRITE_CHECK_PERIOD_FRAMES == 0 and self._is_due(
                    store, tile, t - seen_s
                ):
                    del pending[tile]
                    yield self._write_tile(t, store, tile)
        for store in stores.values():
            for tile in store.list_tiles():
                if self._is_due(store, tile, float("inf")):
                    yield self._write_tile(until_s, store, tile)

    def _record_observation(self, *fields: Any) -> None:
        if self.observations is not None:
            self.observations.append(Observation(*fields))

    def _is_due(self, store: SampleStore, tile: int, age_s: float) -> bool:
        if age_s < self.write_delay_s:
            return False
        novelty_m2 = store.get_novelty(tile)
        is_novel = novelty_m2 >= _MIN_NOVELTY_M2 and novelty_m2 * age_s >= _NOVELTY_DELAY_M2_S
        return self.keep_redundant or is_novel

    def _write_tile(self, t: float, store: SampleStore, tile: int) -> Write:
        model = self.model
        versions = self.versions.setdefault(tile, [model.create_state()])
        base_state = versions[max(0, len(versions) - 1 - self.base_age)]
        base = model.build_view(base_state, self.base_quality)
        store.record_view(tile, base)
        payload = b""
        if self.keep_redundant or store.get_novelty(tile) >= _MIN_NOVELTY_M2:
            payload = model.fit_delta(store.take_samples(tile), base, self.keep_redundant).payload
        if payload:
            versions.append(model.merge_delta(versions[-1], base, payload))
        return Write(t, tile, base, payload)
