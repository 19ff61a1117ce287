"""Federated averaging of Tilemesh's scene model in synchronous rounds, with no memory limit.

In a round, each scout uploads its whole change to the global model, the tablet averages the
changes and shows the result, and the new global model goes to every scout. Both directions are
sparse and entropy-coded, and the average is weighted by each entry's evidence. An upload that
misses its round counts in the next one.
"""

from collections import defaultdict
from typing import Annotated, Any, Final

import msgspec
from msgspec import Meta

from benchmarks.alternatives.broadcast import ChunkCache, plan_parents
from benchmarks.alternatives.endpoint import Drone, Kind, Relay
from benchmarks.alternatives.map_log import MapRow
from benchmarks.alternatives.transport import Collector, Sender, Uplink
from tilemesh.evaluation.scoring.scorer import MapUpdate
from tilemesh.model import warm_up
from tilemesh.model.field.tile_state import TileState
from tilemesh.model.field.views import TileView
from tilemesh.model.sampling.sample_store import SampleStore
from tilemesh.model.scene_model import WORKING_MEMORY_BYTES, SceneModel
from tilemesh.protocol.hardware import Node, Platform, SensorFrame, TrafficClass
from tilemesh.protocol.messages import Quality
from tilemesh.protocol.mission import TABLET_ID, MissionPlan
from tilemesh.scenario.errors import ScenarioError
from tilemesh.world.world import World

_CHUNK_BYTES: Final = 2000
_BASE_QUALITY: Final = Quality.GEOMETRY
_MAX_SOURCE_COST: Final = 2.25


class AveragingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """journal/measurement/decisions/alternatives.md has the measurements behind the defaults."""

    first_round_share: Annotated[float, Meta(ge=0)] = 0.87
    """The first round starts at this share of the time by which all scouts have swept."""
    min_novelty_m2: Annotated[float, Meta(gt=0)] = 5.0
    """Sparsification: a tile with less new surface is left for a later round."""
    skips_transit: bool = True
    """Train only from the arrival at the scout's area, since all scouts see the same transit."""
    message_bytes: Annotated[int, Meta(ge=1, le=8000)] = 600
    min_timeout_s: Annotated[float, Meta(gt=0)] = 30.0
    """For retransmission. All scouts upload at once, so the queues are long."""
    quorum_share: Annotated[float, Meta(gt=0, le=1)] = 0.98
    """A round ends once this share of the scouts has uploaded..."""
    silence_timeout_s: Annotated[float, Meta(gt=0)] = 40.0
    """...or this long after its latest upload."""


class TileBatch(msgspec.Struct, array_like=True):
    """Part of an upload or of the global model: (tile, difference from the previous model)."""

    round_index: int
    """The count of rounds in the model that the differences refer to."""
    is_last: bool
    tiles: list[tuple[int, bytes]]


class AveragingScout(Drone):
    def __init__(
        self,
        node_id: int,
        plan: MissionPlan,
        platform: Platform,
        now: float,
        settings: AveragingSettings,
        arrival_s: float,
        first_round_s: float,
    ) -> None:
        super().__init__(node_id, plan, platform, now)
        self._settings, self._first_round_s = settings, first_round_s
        self._training_s = arrival_s if settings.skips_transit else 0.0
        self._model = SceneModel(plan.merge_rule, platform.charge_operations)
        self._samples = SampleStore(plan.grid, False, platform.charge_operations)
        self._uplink = Uplink(
            self._raw_mesh, platform.boot_id, self._counts, 1, settings.min_timeout_s
        )
        self._cache = ChunkCache(self._raw_mesh, self._select_source)
        self._differences: dict[int, list[tuple[int, bytes]]] = defaultdict(list)
        self._chunk_count = self._round_index = 0
        self._uploaded_round = -1
        self._unsent_tiles: list[int] | None = None

    def _handle_corrected_frame(self, now: float, frame: SensorFrame) -> None:
        if now >= self._training_s:
            self._samples.add_frame(frame)

    def get_memory_bytes(self) -> int:
        own_bytes = self._samples.nbytes + self._cache.nbytes + self._uplink.nbytes
        return super().get_memory_bytes() + WORKING_MEMORY_BYTES + own_bytes

    def get_status(self) -> dict[str, Any]:
        return {**super().get_status(), "is_drained": False}  # Rounds continue until the timeout.

    def _select_source(self, now: float) -> int | None:
        relays = [
            neighbour.node_id
            for neighbour in self._mesh.list_neighbours()
            if neighbour.is_landed
            and neighbour.cost <= _MAX_SOURCE_COST
            and neighbour.node_id != TABLET_ID
        ]
        return self._platform.random.choice(relays) if relays else None

    def _handle_payload(self, now: float, source: int, message: bytes) -> None:
        if message[0] == Kind.ACKNOWLEDGEMENT:
            self._uplink.handle_acknowledgement(now, message)
        else:
            self._cache.handle_message(now, source, message)

    def _run_tick(self, now: float) -> None:
        if now < self._first_round_s:
            return
        self._cache.exchange_chunks(now)
        for chunk in self._cache.chunks[self._chunk_count :]:
            batch = msgspec.msgpack.decode(chunk, type=TileBatch)
            for tile, difference in batch.tiles:
                self._differences[tile].append((batch.round_index, difference))
            self._round_index += batch.is_last
        self._chunk_count = len(self._cache.chunks)
        self._uplink.transmit_due(now)
        if self._uploaded_round < self._round_index and self._uplink.count_uploads() == 0:
            self._upload_batch(now)

    def _upload_batch(self, now: float) -> None:
        if self._unsent_tiles is None:
            self._unsent_tiles = self._samples.list_tiles()
        batch, byte_count = TileBatch(self._round_index, False, []), 0
        while self._unsent_tiles and byte_count < self._settings.message_bytes:
            tile = self._unsent_tiles.pop()
            if payload := self._fit_tile(tile):
                batch.tiles.append((tile, payload))
                byte_count += len(payload)
        if not self._unsent_tiles:
            batch.is_last, self._unsent_tiles, self._uploaded_round = True, None, self._round_index
        self._uplink.send(now, msgspec.msgpack.encode(batch), (), TrafficClass.FEED)

    def _fit_tile(self, tile: int) -> bytes:
        model = self._model
        if self._samples.get_novelty(tile) < self._settings.min_novelty_m2:
            return b""
        base = None
        for round_index, difference in self._differences.get(tile, ()):
            if round_index < self._round_index:
                base = model.decode_view(difference, _BASE_QUALITY, base)
        base = base or model.build_view(model.create_state(), _BASE_QUALITY)
        self._samples.record_view(tile, base)
        if self._samples.get_novelty(tile) < self._settings.min_novelty_m2:
            return b""
        return model.fit_delta(self._samples.take_samples(tile), base, False).payload


class CachingRelay(Relay):
    def __init__(
        self, node_id: int, plan: MissionPlan, platform: Platform, now: float, parent: int
    ) -> None:
        super().__init__(node_id, plan, platform, now)
        self._cache = ChunkCache(self._raw_mesh, lambda now: parent)

    def get_memory_bytes(self) -> int:
        return super().get_memory_bytes() + self._cache.nbytes

    def _handle_payload(self, now: float, source: int, message: bytes) -> None:
        self._cache.handle_message(now, source, message)

    def _run_tick(self, now: float) -> None:
        super()._run_tick(now)
        if self._mesh.is_attached(now):
            self._cache.exchange_chunks(now)


class AveragingTablet(Collector):
    def __init__(
        self, plan: MissionPlan, platform: Platform, now: float, settings: AveragingSettings
    ) -> None:
        super().__init__(plan, platform, now)
        self._settings = settings
        self._model = model = SceneModel(plan.merge_rule)
        self._blank_view = model.build_view(model.create_state(), _BASE_QUALITY)
        self._states: dict[int, TileState] = defaultdict(model.create_state)
        self._round_views: list[dict[int, TileView]] = [{}]
        self._changed_tiles: set[int] = set()
        self._finished_scouts: set[int] = set()
        self._uploaded_s = float("inf")
        self._cache = ChunkCache(self._raw_mesh, lambda now: None)

    def _handle_payload(self, now: float, source: int, message: bytes) -> None:
        if message[0] == Kind.UPLOAD:
            super()._handle_payload(now, source, message)
        else:
            self._cache.handle_message(now, source, message)

    def _handle_upload(self, now: float, sender: Sender, body: bytes) -> float:
        batch = msgspec.msgpack.decode(body, type=TileBatch)
        for tile, payload in batch.tiles:
            base = self._round_views[batch.round_index].get(tile, self._blank_view)
            self._states[tile] = self._model.merge_delta(self._states[tile], base, payload)
            self._changed_tiles.add(tile)
        if batch.round_index == len(self._round_views) - 1:
            self._uploaded_s = now
            if batch.is_last:
                self._finished_scouts.add(sender.node_id)
        return 1.0

    def _run_tick(self, now: float) -> None:
        scout_count = self._plan.drone_count - self._plan.replica_count
        has_quorum = len(self._finished_scouts) >= self._settings.quorum_share * scout_count
        if has_quorum or now - self._uploaded_s >= self._settings.silence_timeout_s:
            self._finish_round(now)
        self._cache.exchange_chunks(now)
        super()._run_tick(now)

    def _finish_round(self, now: float) -> None:
        model, round_index = self._model, len(self._round_views) - 1
        views, batches = dict(self._round_views[-1]), [TileBatch(round_index, False, [])]
        for tile in sorted(self._changed_tiles):
            state = self._states[tile]
            self._log_tile(now, tile, state.to_bytes())
            reference, views[tile] = views.get(tile), model.build_view(state, _BASE_QUALITY)
            if sum(len(data) for _, data in batches[-1].tiles) >= _CHUNK_BYTES:
                batches.append(TileBatch(round_index, False, []))
            batches[-1].tiles.append((tile, model.encode_view(views[tile], reference)))
        batches[-1].is_last = True
        for batch in batches:
            self._cache.add_chunk(len(self._cache.chunks), msgspec.msgpack.encode(batch))
        self._round_views.append(views)
        self._changed_tiles, self._finished_scouts, self._uploaded_s = set(), set(), float("inf")
        self._counts["rounds"] += 1
        self._counts["global_model_bytes"] = self._cache.nbytes


class ModelAveraging:
    settings_type: Final = AveragingSettings
    scenario_overrides: Final = (f"swarm.memory_bytes={1 << 30}", "merge.rule=mean")

    def __init__(self, world: World, settings: AveragingSettings) -> None:
        if world.scenario.swarm.is_exploring:
            raise ScenarioError(
                'model-averaging needs swarm.navigation = "planned": its rounds are timed by the '
                "flight plan"
            )
        self._world, self._settings = world, settings
        self._model = SceneModel(world.scenario.merge.rule)
        self._parents = plan_parents(world)
        scouts = [flight for flight in world.flight_plan.flights.values() if flight.role == "scout"]
        self._first_round_s = settings.first_round_share * max(f.sweep_end_s for f in scouts)

    def create_node(self, node_id: int, plan: MissionPlan, platform: Platform, now: float) -> Node:
        role = plan.get_role(node_id)
        if role == "tablet":
            return AveragingTablet(plan, platform, now, self._settings)
        if role == "replica":
            return CachingRelay(node_id, plan, platform, now, self._parents[node_id])
        arrival_s = self._world.flight_plan.flights[node_id].arrival_s
        return AveragingScout(
            node_id, plan, platform, now, self._settings, arrival_s, self._first_round_s
        )

    def decode_row(self, row: MapRow) -> MapUpdate:
        view = self._model.build_view(TileState.from_bytes(row.data), Quality.FULL)
        surface = self._model.extract_surface(self._world.grid, row.tile, view)
        return MapUpdate(row.t, row.tile, surface, view.cells)

    def load_kernels(self, frame: SensorFrame) -> None:
        warm_up.load_kernels()
