"""Writes a scout's verdicts on the floor, in the radio's spare time.

A tile is written at once only if the tablet has requested it, or if the scout contradicts verified
floor. The rest waits for the tablet's permit, as appearance does, unless the site is small.

A delta without verdicts raises the error radius of a tile that was written from a wrong pose.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import Final

import numpy as np

from tilemesh.model.field.site_codes import BLANK_CODES
from tilemesh.model.field.views import TileView
from tilemesh.model.kernel import Bytes
from tilemesh.model.verification import layer, open_floor
from tilemesh.model.verification.layer import Verdict, Verdicts
from tilemesh.model.verification.store import VerificationStore
from tilemesh.nodes.mesh_node import NodeContext
from tilemesh.nodes.scout.delta_ledger import DeltaLedger, FrozenDelta
from tilemesh.nodes.scout.tile_reader import TileReader
from tilemesh.nodes.scout.tile_writer import TileWriter
from tilemesh.nodes.scout.write_schedule import WriteClass
from tilemesh.nodes.shard_directory import DirectoryCopy, ShardDirectory
from tilemesh.protocol.hardware import SensorFrame
from tilemesh.protocol.messages import DeltaId, Outcome, Quality, Status
from tilemesh.protocol.mission import MissionPlan
from tilemesh.protocol.pose_error import UNCERTAINTY_UNIT_M, PoseError, PoseState

_INTERVAL_S: Final = 9.0
_PERMITTED_INTERVAL_S: Final = 4.0
_REQUESTED_INTERVAL_S: Final = 3.0
"""Between two checks of one tile."""
_MIN_GAIN_PIXELS: Final = 10
_MIN_PERMITTED_GAIN_PIXELS: Final = 5
_MIN_REQUESTED_GAIN_PIXELS: Final = 1
_MIN_DOUBTED_PIXELS: Final = 4
"""Two scouts often disagree on single pixels beside a wall, or on a slight step."""
_MAX_CHECK_COUNT: Final = 6
"""Per poll, so that the radio is served in between."""
_MAX_WAIT_S: Final = 60.0
"""This long after its last frame, a scout no longer waits for a tablet that may be lost."""
_COLLECTION_S: Final = 30.0
"""On a large site, frames are evidence for this long after the permit or a view with verdicts."""
_TILE_AIR_BYTES: Final = 150
_MAX_SPARE_AIR_TIME_S: Final = 1.0
"""What the views of one tile take on the tablet's radio, and what those of all tiles may take."""
_MAX_KNOWN_TILE_COUNT: Final = 48
_TILE_BYTES: Final = 300
_BLANK_VIEW: Final = TileView(Quality.EVIDENCE, BLANK_CODES)
_NO_VERDICTS: Final = Verdicts(np.zeros(layer.SHAPE, np.uint8), 1, 1)


@dataclass(slots=True)
class _Tile:
    """A tile whose verdicts the map may lack."""

    check_at: float
    uncertainty_m: float = 0.0
    is_contradicted: bool = False
    replaces: DeltaId | None = None


def has_spare_air_time(plan: MissionPlan) -> bool:
    """Return whether the site is so small that verification cannot hold up its map."""
    return plan.grid.tile_count * _TILE_AIR_BYTES <= _MAX_SPARE_AIR_TIME_S * plan.radio.bytes_per_s


def _count_contradictions(values: Bytes, held: Bytes) -> int:
    """Return the verified pixels of `held` that `values` deny, unless noise explains them."""
    is_worse = layer.mark_verified(held) & (values > held)
    count = int(np.count_nonzero(is_worse & (values >= Verdict.UNEVEN)))
    return (
        count if count >= _MIN_DOUBTED_PIXELS or (values[is_worse] >= Verdict.BARRIER).any() else 0
    )


def _mark_gains(values: Bytes) -> Bytes:
    """Pack the verdicts that are worth a write by themselves: verified floor, and hazards."""
    return np.packbits([layer.mark_verified(values), values >= Verdict.BARRIER])


def _count_gain(values: Bytes, held_gains: Bytes) -> int:
    """One pixel of a barrier or a drop is worth a write."""
    counts = np.bitwise_count(_mark_gains(values) & ~held_gains).reshape(2, -1).sum(axis=1)
    return int(counts[0] + _MIN_GAIN_PIXELS * counts[1])


class VerificationWriter(TileWriter[FrozenDelta]):
    def __init__(
        self,
        context: NodeContext,
        ledger: DeltaLedger,
        directory: ShardDirectory,
        versions: dict[int, int],
    ) -> None:
        directory = DirectoryCopy(context, directory)
        reader = TileReader(context, directory, versions, Quality.EVIDENCE, cache_bytes=0)
        super().__init__(context, ledger, directory, reader)
        self.store = VerificationStore(context.plan.grid, context.platform.charge_operations)
        self._tiles: dict[int, _Tile] = {}
        self._held_gains: dict[int, Bytes] = {}
        """By tile, `_mark_gains` of what the map holds or has been sent."""
        self._late_radii_m: dict[int, float] = {}
        """By tile, the error radius of earlier deltas, until the map has it."""
        self._requested_tiles: set[int] = set()
        self._unread_tiles: set[int] = set()
        self._untargeted_tiles: set[int] = set()
        """Of the scout's area: those whose read has not started, and not ended."""
        self._shift_count, self._sensed_at = 0, -math.inf
        self._is_air_idle = False
        """The site is small, and its map has stopped growing."""
        self._collect_until = math.inf if has_spare_air_time(context.plan) else -math.inf

    @property
    def nbytes(self) -> int:
        deltas = (*self.list_deltas(), *self.list_withheld_deltas())
        tile_count = len(self._tiles) + len(self._requested_tiles) + len(self._unread_tiles)
        tile_count += len(self._late_radii_m)
        return (
            super().nbytes
            + self._directory.nbytes
            + self.store.nbytes
            + sum(delta.nbytes for delta in deltas)
            + _TILE_BYTES * tile_count
            + (_TILE_BYTES + layer.VERDICT_COUNT // 4) * len(self._held_gains)
        )

    @property
    def is_drained(self) -> bool:
        has_tiles = self._tiles or self._late_radii_m or self.list_tiles()
        return not (has_tiles or self.has_withheld_deltas)

    def add_frame(self, now: float, frame: SensorFrame, is_memory_low: bool) -> None:
        """Short of memory, a scout opens no page that it would have to close at once.

        While a large site's map grows, its samples need the memory, and one pass verifies little.
        """
        localizer, self._sensed_at = self._context.platform.localizer, now
        if now > self._collect_until and not self._requested_tiles:
            self.store.release_page()
            return
        if self._check_pose() and localizer and (len(self.store.pages) or not is_memory_low):
            for tile in self.store.add_frame(now, frame):
                entry = self._tiles.setdefault(tile, _Tile(now + self._get_interval_s(tile)))
                entry.uncertainty_m = max(entry.uncertainty_m, localizer.uncertainty_m)

    def read_tiles(self, tiles: Collection[int]) -> None:
        """Learn what is verified in `tiles` and what is not, for the scout's flight."""
        self._unread_tiles, self._untargeted_tiles = set(tiles), set(tiles)
        self.store.targets = self.store.targets[:0]

    def request_tiles(self, tiles: Iterable[int]) -> None:
        """Write the verdicts on `tiles` at once, from now on."""
        if (tiles := set(tiles)) != self._requested_tiles:
            self._requested_tiles = tiles
            self.read_tiles(tiles)

    def record_view(self, now: float, tile: int, view: TileView) -> None:
        """Compare a view that was read for its geometry with the scout's own verdicts."""
        entry = self._tiles.get(tile)
        if view.verification:
            self._collect_until = max(self._collect_until, now + _COLLECTION_S)
        if entry and view.verification and (verdicts := self.store.get_verdicts(tile)):
            held = layer.unpack_values(view.verification)
            if _count_contradictions(verdicts.values, held):
                entry.is_contradicted, entry.check_at = True, now

    def release_memory(self) -> bool:
        """Close a page, or else drop a tile's verdicts; return False if nothing is left."""
        if self.store.release_page():
            return True
        has_memory = bool(self._tiles or self._held_gains)
        self._held_gains.clear()
        if self._tiles:
            self._finish_tile(next(iter(self._tiles)))
        return has_memory

    def start_writes(self, now: float, has_permit: bool) -> None:
        self._check_pose()
        self._is_air_idle = has_permit and has_spare_air_time(self._context.plan)
        if has_permit:
            self._collect_until = max(self._collect_until, now + _COLLECTION_S)
        may_write = has_permit or has_spare_air_time(self._context.plan)
        may_write |= now - self._sensed_at >= _MAX_WAIT_S
        for tile in sorted(self._late_radii_m):
            self._start_read(now, tile)
        for tile in sorted(self._unread_tiles):
            if not (may_write or tile in self._requested_tiles) or self._start_read(now, tile):
                self._unread_tiles.discard(tile)
        due_tiles = [
            tile
            for tile, entry in self._tiles.items()
            if now >= entry.check_at
            and (may_write or self._has_priority(tile))
            and tile not in self
            and self.count_free_slots(self._get_shard(tile), self._get_write_class(tile))
        ]
        # The tiles of one shard share their packets if they start together.
        worth_tiles = [t for t in sorted(due_tiles)[:_MAX_CHECK_COUNT] if self._check_tile(now, t)]
        for tile in worth_tiles:
            self.start_read(now, tile, self._get_write_class(tile))

    def _check_pose(self) -> bool:
        """Return whether the pose is trusted. All evidence goes once it is not."""
        localizer = self._context.platform.localizer
        if localizer is None:
            return False
        is_trusted = self._context.platform.pose_state is PoseState.VERIFIED
        if localizer.shift_count != self._shift_count and localizer.displacement:
            grid, writes = self._context.plan.grid, self._ledger.recent_writes
            for tile, radius_m in writes.compute_radii(grid, localizer.displacement).items():
                self._late_radii_m[tile] = max(radius_m, self._late_radii_m.get(tile, 0))
        if not is_trusted or localizer.shift_count != self._shift_count:
            self.store.clear()
            self._tiles.clear()
            self._shift_count = localizer.shift_count
        return is_trusted

    def _has_priority(self, tile: int) -> bool:
        entry = self._tiles.get(tile)
        is_contradicted = tile in self._late_radii_m or bool(entry and entry.is_contradicted)
        return is_contradicted or tile in self._requested_tiles

    def _get_write_class(self, tile: int) -> WriteClass:
        return WriteClass.REGION if self._has_priority(tile) else WriteClass.VERIFICATION

    def _get_interval_s(self, tile: int) -> float:
        if tile in self._requested_tiles:
            return _REQUESTED_INTERVAL_S
        return _PERMITTED_INTERVAL_S if self._is_air_idle else _INTERVAL_S

    def _start_read(self, now: float, tile: int) -> bool:
        write_class = self._get_write_class(tile)
        if tile not in self and self.count_free_slots(self._get_shard(tile), write_class):
            self.start_read(now, tile, write_class)
        return tile in self

    def _exceeds_flush_threshold(self, tile: int, verdicts: Verdicts, held_gains: Bytes) -> bool:
        min_gain = _MIN_PERMITTED_GAIN_PIXELS if self._is_air_idle else _MIN_GAIN_PIXELS
        if tile in self._requested_tiles:
            min_gain = _MIN_REQUESTED_GAIN_PIXELS
        return _count_gain(verdicts.values, held_gains) >= min_gain

    def _check_tile(self, now: float, tile: int) -> bool:
        """Return whether `tile` is worth a read. Otherwise it waits for further frames."""
        entry, verdicts = self._tiles[tile], self.store.get_verdicts(tile)
        held_gains = self._held_gains.get(tile, np.zeros(1, np.uint8))
        if verdicts and (
            entry.is_contradicted or self._exceeds_flush_threshold(tile, verdicts, held_gains)
        ):
            entry.check_at = now + self._get_interval_s(tile)
            return True
        self._finish_tile(tile)
        return False

    def _finish_tile(self, tile: int) -> None:
        self._tiles.pop(tile, None)
        self.store.discard_closed_verdicts(tile)

    def _fit_delta(self, now: float, tile: int, version: int, base: TileView) -> FrozenDelta | None:
        self._check_pose()
        if radius_m := self._late_radii_m.get(tile):
            return self._create_delta(tile, version, base, _NO_VERDICTS, _Tile(now, radius_m))
        held, verdicts = layer.unpack_values(base.verification), self.store.get_verdicts(tile)
        entry, held_gains = self._tiles.get(tile), _mark_gains(held)
        self.store.skip_verified_pixels(tile, layer.mark_verified(held))
        if tile in self._untargeted_tiles:
            self._untargeted_tiles.remove(tile)
            self._context.platform.charge_operations(open_floor.OPERATIONS)
            self.store.add_targets(tile, open_floor.mark_open_floor(base))
        self._finish_tile(tile)
        self._held_gains.pop(tile, None)
        self._held_gains[tile] = held_gains | _mark_gains(verdicts.values if verdicts else held)
        if len(self._held_gains) > _MAX_KNOWN_TILE_COUNT:
            del self._held_gains[next(iter(self._held_gains))]
        if entry is None or verdicts is None:
            return None
        is_due = _count_contradictions(verdicts.values, held) > 0
        if not (is_due or self._exceeds_flush_threshold(tile, verdicts, held_gains)):
            return None
        verdicts = verdicts._replace(values=verdicts.values * (verdicts.values != held))
        self._ledger.recent_writes.record_write(tile, self._context.observed_s)
        return self._create_delta(tile, version, base, verdicts, entry)

    def _create_delta(
        self, tile: int, version: int, base: TileView, verdicts: Verdicts, entry: _Tile
    ) -> FrozenDelta:
        pose_error = PoseError.from_radius(entry.uncertainty_m)
        payload = self._context.model.encode_verdicts(verdicts, pose_error)
        submit = self._ledger.create_submit(tile, version, base, 0, payload)
        delta = FrozenDelta(submit, base.digest, 0)
        self._ledger.record_submit(delta, [entry.replaces] if entry.replaces else [])
        return delta

    def _record_commit(self, delta: FrozenDelta, version: int) -> None:
        """The next write of the tile reads its base, so only a late radius depends on it."""
        if radius_m := self._late_radii_m.get(delta.submit.tile):
            decoded = self._context.model.decode_delta(delta.submit.payload, _BLANK_VIEW)
            if decoded.pose_error >= PoseError.from_radius(radius_m):
                del self._late_radii_m[delta.submit.tile]

    def _release_evidence(self, delta: FrozenDelta) -> None:
        """The payload is all the evidence."""

    def _resolve_delta(self, delta: FrozenDelta, outcome: Outcome) -> None:
        """The verdicts of a refused delta are written again, on a newer base."""
        submit = delta.submit
        self._ledger.record_outcome(submit, outcome)
        if outcome.status == Status.APPLIED:
            return
        decoded = self._context.model.decode_delta(submit.payload, _BLANK_VIEW)
        assert decoded.verdicts
        radius_m = decoded.pose_error.radius_code * UNCERTAINTY_UNIT_M
        if decoded.verdicts.values.any():
            self.store.add_closed_verdicts(submit.tile, decoded.verdicts)
            entry = self._tiles.setdefault(submit.tile, _Tile(-math.inf))
            entry.is_contradicted, entry.replaces = True, submit.delta_id
            entry.uncertainty_m = max(entry.uncertainty_m, radius_m)
        elif radius_m:
            self._late_radii_m[submit.tile] = max(radius_m, self._late_radii_m.get(submit.tile, 0))
